"""Identifies a model's weights by every byte of every tensor."""

import copy
import itertools
import logging
import socket
import zlib
from types import SimpleNamespace
from typing import Any

from vllm import distributed
from vllm.config import LoadConfig, ModelConfig
from vllm.model_executor.layers.linear import LinearBase
from vllm.model_executor.model_loader import get_model_loader
from vllm.model_executor.model_loader.weight_checksum import compute_tensor_digests

from kvhandoff.vllm._checkpoint_files import (
    CHECKPOINT_LOADERS,
    collect_listings,
    get_file_format,
    verify_listing,
)
from kvhandoff.vllm._hashing import hash_named_tensors, hash_value
from kvhandoff.vllm._ranks import gather_from_ranks

logger = logging.getLogger("vllm.kvhandoff")

# A model's attributes that select its files. Those that skip files are left out, because they
# depend on the instance's other settings.
SOURCE_ATTRIBUTES = ("allow_patterns_overrides", "fall_back_to_pt_during_load", "secondary_weights")


def get_host_partition() -> tuple[int, int]:
    """Returns this rank's index among the ranks on its host, and their number."""
    hosts = gather_from_ranks(socket.gethostname())
    rank = distributed.get_world_group().rank_in_group if len(hosts) > 1 else 0
    return hosts[:rank].count(hosts[rank]), hosts.count(hosts[rank])


def hash_checkpoint(model_config: ModelConfig, load_config: LoadConfig, model: Any) -> str | None:
    """Returns None unless the files that vLLM has loaded can be read again, and have one version of
    each tensor. `model` may be None.

    The digest depends on neither the tensor parallel size nor the division into files. Raises
    RuntimeError if the files have changed.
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
    load_config.load_format = get_file_format(load_config)
    loader = get_model_loader(load_config)
    sources = {name: getattr(model, name) for name in SOURCE_ATTRIBUTES if hasattr(model, name)}
    # Each host has its own copy of the files, so only the ranks of one host divide the work.
    partition_index, partition_count = get_host_partition()
    with collect_listings() as listings:
        digests = hash_named_tensors(
            (name, tensor)
            for name, tensor in loader.get_all_weights(model_config, SimpleNamespace(**sources))
            if zlib.crc32(name.encode()) % partition_count == partition_index
        )
    is_verified = bool(listings) and all(map(verify_listing, listings))
    rank_digests = gather_from_ranks(digests if is_verified else None)
    if None in rank_digests:
        return None
    named_digests = sorted(set().union(*rank_digests))
    for (name, _), (next_name, _) in itertools.pairwise(named_digests):
        if name == next_name:  # vLLM keeps the one that it reads last, and that order can vary.
            logger.warning("%s has different tensors with the name %s", model_config.model, name)
            return None
    return hash_value(named_digests)


def hash_loaded_tensors(model: Any, buffer_suffix: str) -> str | None:
    """Covers this rank's parameters, and the buffers whose names end with `buffer_suffix`.

    Returns None if a kernel keeps a layer's weights in its own memory, as those for CPUs do.
    """
    if not all(
        any(parameter.dim() > 1 for parameter in module.parameters())
        for module in model.modules()
        if isinstance(module, LinearBase)
    ):
        return None
    buffers = {name: each for name, each in model.named_buffers() if name.endswith(buffer_suffix)}
    return hash_value([compute_tensor_digests(model), buffers])


def hash_weights(model_config: ModelConfig, load_config: LoadConfig, model: Any) -> str:
    """Every rank has to call it."""
    if digest := hash_checkpoint(model_config, load_config, model):
        return digest
    # Buffers hold the scales of a quantized cache, but also tables that max_model_len determines.
    digests = gather_from_ranks(None if model is None else hash_loaded_tensors(model, "_scale"))
    # vLLM generates dummy weights from a constant seed.
    if None in digests and load_config.load_format != "dummy":
        raise ValueError(
            f"the weights of {model_config.model} cannot be identified with load_format "
            f"{load_config.load_format!r}; load them from local safetensors files that have one "
            "version of each tensor, and do not exclude kvhandoff from VLLM_PLUGINS"
        )
    return hash_value(digests)
