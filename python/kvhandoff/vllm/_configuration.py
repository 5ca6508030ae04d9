"""Refuses the configurations of vLLM in which a handoff would be wrong."""

import dataclasses
import socket
from typing import Any

from pydantic import TypeAdapter
from vllm.config import VllmConfig
from vllm.v1.kv_cache_interface import KVCacheConfig, KVCacheSpec

from kvhandoff.vllm._options import Options

# These methods of speculative decoding keep no KV cache of their own.
STATELESS_SPECULATION_METHODS = ("ngram", "ngram_gpu", "suffix")
# vLLM's classes for a cache that keeps every token's state. Their names differ between releases.
FULL_ATTENTION_KINDS = {
    "AttentionSpec",
    "FullAttentionManager",
    "FullAttentionSpec",
    "MLAAttentionSpec",
}


def create_options(config: VllmConfig) -> Options:
    """Raises ValueError for an unknown key or a value of the wrong type."""
    values = config.kv_transfer_config.kv_connector_extra_config
    known_keys = [field.name for field in dataclasses.fields(Options)]
    if unknown_keys := sorted(values.keys() - known_keys):
        raise ValueError(
            f"kv_connector_extra_config has unknown keys {unknown_keys}; the keys are {known_keys}"
        )
    default_name = f"{socket.gethostname()}-{config.kv_transfer_config.engine_id[:8]}"
    return TypeAdapter(Options).validate_python({"name": default_name, **values})


def list_engine_problems(config: VllmConfig) -> list[str]:
    problems = []
    transfer_config = config.kv_transfer_config
    if transfer_config.is_kv_consumer and transfer_config.kv_load_failure_policy != "recompute":
        problems.append(
            'kv_load_failure_policy must be "recompute", or an abandoned load fails its request'
        )
    for name in (
        "pipeline_parallel_size",
        "data_parallel_size",
        "prefill_context_parallel_size",
        "decode_context_parallel_size",
    ):
        if (size := getattr(config.parallel_config, name)) != 1:
            problems.append(f"{name} must be 1, but is {size}")
    speculation = config.speculative_config
    if speculation is not None and speculation.method not in STATELESS_SPECULATION_METHODS:
        problems.append(
            f"the speculative method must be one of {STATELESS_SPECULATION_METHODS}, but is "
            f"{speculation.method!r}"
        )
    if config.model_config.runner_type != "generate":
        problems.append(f"the runner must be 'generate', not {config.model_config.runner_type!r}")
    if config.model_config.enable_sleep_mode:
        problems.append("enable_sleep_mode would move the cache while transfers use it")
    if config.weight_transfer_config is not None:
        problems.append("weight_transfer_config would change the weights after they were compared")
    return problems


def get_layer_specs(group: Any) -> dict[str, KVCacheSpec]:
    """Returns each layer's spec. Later releases of vLLM keep them in the group itself."""
    if hasattr(group, "kv_cache_specs"):
        return group.kv_cache_specs
    spec = group.kv_cache_spec
    return getattr(spec, "kv_cache_specs", None) or dict.fromkeys(group.layer_names, spec)


def list_cache_problems(cache_config: KVCacheConfig) -> list[str]:
    groups = cache_config.kv_cache_groups
    kinds = {type(spec).__name__ for group in groups for spec in get_layer_specs(group).values()}
    kinds |= {group.manager_cls.__name__ for group in groups if hasattr(group, "manager_config")}
    if len(groups) == 1 and kinds <= FULL_ATTENTION_KINDS:
        return []
    return [
        f"the cache must be one group of full attention or MLA layers, but it has {len(groups)} "
        f"groups of {sorted(kinds)}"
    ]


def check_configuration(config: VllmConfig, cache_config: KVCacheConfig) -> None:
    """Raises ValueError with every setting that the connector cannot serve."""
    if problems := list_engine_problems(config) + list_cache_problems(cache_config):
        raise ValueError(f"KvHandoffConnector cannot serve this instance: {'; '.join(problems)}")
