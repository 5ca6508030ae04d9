"""Identifies a model's weights by every byte of every tensor."""

import copy
import socket
import zlib
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from vllm import distributed
from vllm.config import LoadConfig, ModelConfig
from vllm.model_executor.model_loader import (
    DefaultModelLoader,
    RunaiModelStreamerLoader,
    get_model_loader,
)
from vllm.model_executor.model_loader.weight_checksum import compute_tensor_digests

from kvhandoff.vllm._hashing import hash_named_tensors, hash_value
from kvhandoff.vllm._ranks import gather_from_ranks

# These loaders yield the whole checkpoint on every rank.
CHECKPOINT_LOADERS = (DefaultModelLoader, RunaiModelStreamerLoader)
CHECKPOINT_SUFFIXES = (".safetensors", ".bin", ".pt", ".index.json")
# These loaders read the same files as "safetensors", but into device memory.
DEVICE_LOAD_FORMATS = ("fastsafetensors", "instanttensor")
# A model's attributes that select its files. Those that skip files are left out, because they
# depend on the instance's other settings.
SOURCE_ATTRIBUTES = ("allow_patterns_overrides", "fall_back_to_pt_during_load", "secondary_weights")


def get_host_partition() -> tuple[int, int]:
    """Returns this rank's index among the ranks on its host, and their number."""
    hosts = gather_from_ranks(socket.gethostname())
    rank = distributed.get_world_group().rank_in_group if len(hosts) > 1 else 0
    return hosts[:rank].count(hosts[rank]), hosts.count(hosts[rank])


def was_replaced_since(path: Path, time_ns: int) -> bool:
    """Detects a write or a rename, but neither chmod nor a new entry in the directory `path`."""
    status = path.lstat()
    if status.st_ctime_ns <= time_ns:
        return False
    if status.st_mtime_ns > time_ns:
        return path.is_symlink() or not path.is_dir()
    return path.parent.stat().st_mtime_ns > time_ns


def check_checkpoint_unchanged(directory: Path, start_time_ns: int) -> None:
    """Raises RuntimeError if the files may differ from those that vLLM has loaded."""
    files = [path for path in directory.glob("*") if path.name.endswith(CHECKPOINT_SUFFIXES)]
    files += [path.resolve() for path in files]
    for path in {path for file in files for path in (file, *file.parents)}:
        if was_replaced_since(path, start_time_ns):
            raise RuntimeError(
                f"{path} changed after vLLM started, so the loaded weights cannot be identified; "
                "restart the instance"
            )


def hash_checkpoint(model_config: ModelConfig, load_config: LoadConfig, model: Any) -> str | None:
    """Returns None if vLLM's loader cannot list the checkpoint's tensors. `model` may be None.

    The digest depends on neither the tensor parallel size nor the division into files.
    """
    if not isinstance(get_model_loader(copy.deepcopy(load_config)), CHECKPOINT_LOADERS):
        return None
    load_config = copy.copy(load_config)
    load_config.safetensors_load_strategy = "lazy"
    load_config.use_tqdm_on_load = False
    load_config.pt_load_map_location = "cpu"
    load_config.model_loader_extra_config = {
        key: value
        for key, value in load_config.model_loader_extra_config.items()
        if key not in ("distributed", "enable_multithread_load")
    }
    if load_config.load_format in DEVICE_LOAD_FORMATS:
        load_config.load_format = "safetensors"
    loader = get_model_loader(load_config)
    sources = {name: getattr(model, name) for name in SOURCE_ATTRIBUTES if hasattr(model, name)}
    # Each host has its own copy of the files, so only the ranks of one host divide the work.
    partition_index, partition_count = get_host_partition()
    digests = hash_named_tensors(
        (name, tensor)
        for name, tensor in loader.get_all_weights(model_config, SimpleNamespace(**sources))
        if zlib.crc32(name.encode()) % partition_count == partition_index
    )
    return hash_value(sorted(set().union(*gather_from_ranks(digests))))


def hash_weights(
    model_config: ModelConfig, load_config: LoadConfig, model: Any, start_time_ns: int
) -> str:
    """Every rank has to call it. `start_time_ns` is a time before vLLM read the weights."""
    if digest := hash_checkpoint(model_config, load_config, model):
        locations = [source.model_or_path for source in getattr(model, "secondary_weights", ())]
        for location in (model_config.model_weights or model_config.model, *locations):
            check_checkpoint_unchanged(Path(location).absolute(), start_time_ns)
        return digest
    if model is None:
        raise ValueError(
            f"the weights of {model_config.model} cannot be identified with load_format "
            f"{load_config.load_format!r}; load them from safetensors files"
        )
    # Buffers hold the scales of a quantized cache, but also tables that max_model_len determines.
    scales = {name: buffer for name, buffer in model.named_buffers() if name.endswith("_scale")}
    return hash_value(gather_from_ranks(hash_value([compute_tensor_digests(model), scales])))
