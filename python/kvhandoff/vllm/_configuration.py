"""Refuses the configurations of vLLM in which a handoff would be wrong."""

import dataclasses
import socket

from pydantic import TypeAdapter
from vllm.config import VllmConfig
from vllm.v1.kv_cache_interface import FullAttentionSpec, KVCacheConfig, MLAAttentionSpec

from kvhandoff.vllm._options import Options

# These methods of speculative decoding keep no KV cache of their own.
STATELESS_SPECULATION_METHODS = ("ngram", "ngram_gpu", "suffix")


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


def list_cache_problems(cache_config: KVCacheConfig) -> list[str]:
    specs = [group.kv_cache_spec for group in cache_config.kv_cache_groups]
    if len(specs) == 1 and type(specs[0]) in (FullAttentionSpec, MLAAttentionSpec):
        return []
    return [
        "the cache must be one group of full attention or MLA layers of equal size, but its groups "
        f"are {[type(spec).__name__ for spec in specs]}"
    ]


def check_configuration(config: VllmConfig, cache_config: KVCacheConfig) -> None:
    """Raises ValueError with every setting that the connector cannot serve."""
    if problems := list_engine_problems(config) + list_cache_problems(cache_config):
        raise ValueError(f"KvHandoffConnector cannot serve this instance: {'; '.join(problems)}")
