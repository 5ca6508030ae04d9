"""Tracks which LoRA weights the workers hold, in the engine core process.

A worker reads an adapter's files when the adapter is added, after it has evicted it, and for a
request with `load_inplace`. So the files at the time of a request do not identify the weights that
compute that request.
"""

import dataclasses
import logging
import secrets
import weakref
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from vllm.lora.peft_helper import PEFTHelper
from vllm.lora.request import LoRARequest
from vllm.lora.utils import get_adapter_absolute_path
from vllm.v1.request import Request

from kvhandoff.vllm._checkpoint_files import FileVersions, read_file_versions
from kvhandoff.vllm._hashing import hash_named_tensors, hash_value

logger = logging.getLogger("vllm.kvhandoff")

# In the order in which vLLM prefers them.
WEIGHT_FILE_NAMES = ("adapter_model.safetensors", "adapter_model.bin", "adapter_model.pt")


def read_adapter_file_versions(directory: Path) -> FileVersions:
    return read_file_versions(
        directory / name for name in ("adapter_config.json", *WEIGHT_FILE_NAMES)
    )


def hash_adapter(directory: Path) -> str | None:
    """Returns None if `directory` has no valid adapter."""
    try:
        settings = dataclasses.asdict(PEFTHelper.from_local_dir(str(directory), None))
        path = next(filter(Path.is_file, (directory / name for name in WEIGHT_FILE_NAMES)))
        if path.suffix == ".safetensors":
            # With mmap, a concurrent truncation of the file would end this process.
            tensors = safetensors.torch.load(path.read_bytes())
        else:
            tensors = torch.load(path, map_location="cpu", weights_only=True)
        if isinstance(settings["target_modules"], list):  # PEFT writes them in any order.
            settings["target_modules"].sort()
        for name in ("rank_pattern", "alpha_pattern"):  # The first pattern that matches applies.
            if patterns := settings.get(name):
                settings[name] = list(patterns.items())
        return hash_value([settings, hash_named_tensors(tensors.items())])
    except Exception as error:  # The parsers have no common exception type.
        logger.warning("Cannot read the LoRA adapter in %s: %r", directory, error)
        return None


@dataclasses.dataclass
class AdapterVersion:
    # The adapter's name and path, which are its key in vLLM's prefix cache.
    cache_key: tuple[str, str]
    directory: Path
    file_versions: FileVersions
    # None once this version's requests may have been computed with other weights.
    digest: str | None
    # Not empty if the prefix cache may have blocks of another version under `cache_key`.
    cache_salt: str = ""
    # Whether the workers have loaded it, and no removal or request can make them read it again.
    is_loaded: bool = False
    # Whether a request has this adapter's id and another path, from which a worker can reload it.
    has_other_path: bool = False


def get_cache_key(request: LoRARequest) -> tuple[str, str]:
    return request.lora_name, request.lora_path


def read_adapter_version(request: LoRARequest) -> AdapterVersion:
    directory = Path(get_adapter_absolute_path(request.lora_path))
    return AdapterVersion(
        get_cache_key(request),
        directory,
        read_adapter_file_versions(directory),
        hash_adapter(directory),
    )


def invalidate_version(version: AdapterVersion, reason: str) -> None:
    version.digest = None
    logger.warning(
        "KV state of the LoRA adapter %r in %s is not transferred until it is loaded again: %s",
        *version.cache_key,
        reason,
    )


def verify_files(version: AdapterVersion) -> None:
    """Clears `version.digest` if a worker that reads the files now gets other weights."""
    file_versions = read_adapter_file_versions(version.directory)
    if version.digest is None or not file_versions or file_versions == version.file_versions:
        return
    version.file_versions = file_versions
    if hash_adapter(version.directory) != version.digest:
        invalidate_version(version, "its files have changed")


class AdapterRegistry:
    """`capacity` is the number of adapters that a worker keeps without evicting one."""

    def __init__(self, executor: Any, capacity: int) -> None:
        self._capacity = capacity
        self._versions: dict[int, AdapterVersion] = {}
        self._used_cache_keys: set[tuple[str, str]] = set()
        self._requests = weakref.WeakSet[Request]()
        # Gets the names of all added adapters. vLLM's API server unloads one without telling us.
        self.on_names: Callable[[list[str]], None] = lambda _: None
        self._added_names: set[str] = set()
        # The connector interface has no hook for these two calls.
        executor.add_lora = partial(self._add_adapter, executor.add_lora)
        executor.remove_lora = partial(self._remove_adapter, executor.remove_lora)

    def add_request(self, request: Request) -> AdapterVersion:
        """Returns the version of `request.lora_request` that is current."""
        self._requests.add(request)
        adapter = request.lora_request
        # vLLM's Python API allows a request for an adapter that was never added.
        if adapter.lora_int_id not in self._versions:
            self._register_version(adapter.lora_int_id, read_adapter_version(adapter))
        version = self._versions[adapter.lora_int_id]
        if adapter.load_inplace:
            version.is_loaded = False
        if version.cache_key != get_cache_key(adapter):
            version.has_other_path = True
            return dataclasses.replace(version, digest=None)
        return version

    def get_digest(self, version: AdapterVersion) -> str | None:
        """Returns None unless the workers have used only the weights of `version` for it."""
        if not version.is_loaded or len(self._versions) > self._capacity:
            if version.digest and version.has_other_path:
                invalidate_version(version, "it may have been reloaded from its previous path")
            verify_files(version)
        return version.digest

    def _register_version(self, adapter_id: int, version: AdapterVersion) -> None:
        adapters = [
            request.lora_request
            for request in self._requests
            if not request.is_finished() and request.lora_request.lora_int_id == adapter_id
        ]
        version.has_other_path = any(get_cache_key(each) != version.cache_key for each in adapters)
        if any(each.load_inplace for each in adapters):
            version.is_loaded = False
        if previous := self._versions.get(adapter_id):
            is_same = (previous.cache_key, previous.digest) == (version.cache_key, version.digest)
            if is_same and version.digest:
                previous.is_loaded = version.is_loaded
                previous.has_other_path = version.has_other_path
                return
            previous.digest = None
        if version.cache_key in self._used_cache_keys:
            version.cache_salt = secrets.token_hex(16)
        self._used_cache_keys.add(version.cache_key)
        self._versions[adapter_id] = version

    def _add_adapter(self, add_lora: Callable[[LoRARequest], bool], request: LoRARequest) -> bool:
        result = self._load_version(add_lora, request)
        self._added_names.add(request.lora_name)
        self.on_names(list(self._added_names))
        return result

    def _load_version(self, add_lora: Callable[[LoRARequest], bool], request: LoRARequest) -> bool:
        previous = self._versions.get(request.lora_int_id)
        if previous and not request.load_inplace:  # The workers keep the weights that they have.
            if previous.cache_key != get_cache_key(request):
                previous.digest = None
            return add_lora(request)
        if previous:
            previous.is_loaded = False  # A reload that fails may have removed it.
        version = read_adapter_version(request)
        result = add_lora(request)
        verify_files(version)
        version.is_loaded = True
        self._register_version(request.lora_int_id, version)
        return result

    def _remove_adapter(self, remove_lora: Callable[[int], bool], adapter_id: int) -> bool:
        if version := self._versions.get(adapter_id):
            version.is_loaded = False
        return remove_lora(adapter_id)
