"""Tracks whether the workers still have the weights of the fingerprint, in the engine core."""

import functools
import logging
import secrets
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from kvhandoff.vllm._hashing import hash_value
from kvhandoff.vllm._weights import hash_loaded_tensors

logger = logging.getLogger("vllm.kvhandoff")

# The methods of vLLM's workers that are known to leave the weights unchanged.
READ_ONLY_METHODS = (
    "check_health",
    "compute_weight_checksums",
    "flush_aux_output",
    "get_compilation_match_table",
    "get_encoder_timing_stats",
    "get_model_inspection",
    "get_supported_tasks",
    "has_incomplete_weight_update",
    "list_loras",
    "profile",
    "release_late_interaction_query_cache",
    "save_sharded_state",
    "save_tensorized_model",
    "synchronize_device",
)
# Adapters are not among a model's parameters. `AdapterRegistry` sees only the engine's own methods.
ADAPTER_METHODS = ("add_lora", "remove_lora")


@dataclass(eq=False, frozen=True)
class WeightVersion:
    # Empty for the weights of the fingerprint, and None for unknown ones.
    digest: str | None = ""
    # Not empty if the prefix and encoder caches may have entries of another version.
    cache_salt: str = ""


def hash_worker_models(worker: Any) -> list[str | None]:
    """Runs in each worker."""
    models = worker.get_model(), worker.get_draft_model()
    return [hash_loaded_tensors(model, buffer_suffix="") for model in models if model is not None]


class WeightMonitor:
    """All of vLLM's interfaces change weights through `collective_rpc` of `engine_core`."""

    def __init__(self, engine_core: Any, has_shared_experts: bool) -> None:
        self.version = WeightVersion()
        self._has_shared_experts = has_shared_experts
        # The digest of the workers' tensors before the first change.
        self._original_digest: str | None = None
        if engine_core is not None:
            self._call_workers: Callable[..., Any] = engine_core.collective_rpc
            # vLLM converts the arguments of a call by the signature of the method.
            engine_core.collective_rpc = functools.wraps(self._call_workers)(
                functools.partial(self._run_method)
            )

    def _run_method(self, method: object, *arguments: object, **options: object) -> Any:
        if method in READ_ONLY_METHODS:
            return self._call_workers(method, *arguments, **options)
        if method in ADAPTER_METHODS:
            raise ValueError(
                f"KvHandoffConnector refuses collective_rpc of {method!r}; call the engine's "
                "method of that name"
            )
        if self._has_shared_experts:
            raise ValueError(
                f"KvHandoffConnector refuses collective_rpc of {method!r}: it could change experts "
                "that other data parallel ranks compute with"
            )
        previous_digest = self._hash_workers()
        if self.version.digest == "":
            self._original_digest = previous_digest
        try:
            return self._call_workers(method, *arguments, **options)
        finally:  # A call that fails may have changed some tensors.
            digest = self._hash_workers()
            if digest is None or digest != previous_digest:
                self._start_version(digest, method)

    def _hash_workers(self) -> str | None:
        try:
            digests = self._call_workers(hash_worker_models)
        except Exception:  # The executors have no common exception type.
            logger.exception("Cannot hash the workers' weights")
            return None
        return hash_value(digests) if all(map(all, digests)) else None

    def _start_version(self, digest: str | None, method: object) -> None:
        if digest is None:
            effect = "no KV state until it restarts, because its loaded weights cannot be read"
        elif digest == self._original_digest:
            digest, effect = "", "KV state as it did at its start"
        else:
            effect = "KV state only with instances that have made the same change of weights"
        self.version = WeightVersion(digest, secrets.token_hex(16))
        logger.warning("After collective_rpc of %r, this instance exchanges %s", method, effect)
