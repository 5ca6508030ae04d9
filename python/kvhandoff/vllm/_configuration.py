"""Refuses the configurations of vLLM in which a handoff would be wrong."""

import dataclasses
import ipaddress
import socket
from typing import Any

import vllm
from pydantic import TypeAdapter
from vllm import envs
from vllm.config import KVTransferConfig, VllmConfig, get_current_vllm_config
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1
from vllm.v1.kv_cache_interface import KVCacheConfig

from kvhandoff._native import Retention
from kvhandoff.vllm._architectures import RankCounts, find_rank_counts, get_architecture_name
from kvhandoff.vllm._cache_groups import get_retention
from kvhandoff.vllm._options import Options

STATELESS_SPECULATION_METHODS = ("ngram", "ngram_gpu", "suffix")
# All state of these is in further layers of the KV cache.
DRAFT_MODEL_METHODS = ("eagle", "eagle3", "mtp", "draft_model", "dflash")
SPECULATION_METHODS = STATELESS_SPECULATION_METHODS + DRAFT_MODEL_METHODS


def is_local_host(host: str) -> bool:
    """Whether `host` is a loopback or wildcard address. It makes no DNS query."""
    if host.lower() == "localhost":
        return True
    try:
        entries = socket.getaddrinfo(host.strip("[]"), None, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        return False
    address = ipaddress.ip_address(entries[0][4][0])
    if isinstance(address, ipaddress.IPv6Address):
        address = address.ipv4_mapped or address
    return address.is_loopback or address.is_unspecified


def validate_api_address(options: Options) -> None:
    if not options.api_address:
        return
    advertised_host = options.advertised_host or options.listen_host
    if is_local_host(options.api_address.rpartition(":")[0]) and not is_local_host(advertised_host):
        raise ValueError(
            f"api_address {options.api_address} is a loopback or wildcard address, but the "
            f"advertised host {advertised_host} is not, so a gateway would connect to its own "
            "machine; set api_address to the host and port at which gateways reach the API server"
        )


def create_options(config: VllmConfig) -> Options:
    """Raises ValueError for an unknown key or an invalid value."""
    values = config.kv_transfer_config.kv_connector_extra_config
    known_keys = [field.name for field in dataclasses.fields(Options)]
    known_keys.remove("data_parallel_rank")
    if unknown_keys := sorted(values.keys() - known_keys):
        raise ValueError(
            f"kv_connector_extra_config has unknown keys {unknown_keys}; the keys are {known_keys}"
        )
    default_name = f"{socket.gethostname()}-{config.kv_transfer_config.engine_id}"
    options = TypeAdapter(Options).validate_python({"name": default_name, **values})
    validate_api_address(options)
    return options


def list_connector_classes(transfer_config: KVTransferConfig) -> list[type[KVConnectorBase_V1]]:
    """Replaces each MultiConnector by its children."""
    if transfer_config.kv_connector != "MultiConnector":
        return [KVConnectorFactory.get_connector_class(transfer_config)]
    return [
        connector_class
        for child in transfer_config.kv_connector_extra_config["connectors"]
        for connector_class in list_connector_classes(KVTransferConfig(**child))
    ]


def list_transfer_problems(top_level_config: KVTransferConfig, is_consumer: bool) -> list[str]:
    """vLLM's scheduler reads `top_level_config`, and ignores a MultiConnector's children."""
    problems = []
    if is_consumer and top_level_config.kv_load_failure_policy != "recompute":
        problems.append(
            'the top-level kv_load_failure_policy must be "recompute", or an abandoned load fails '
            "its request"
        )
    if is_consumer and not top_level_config.is_kv_consumer:
        problems.append(
            'the top-level kv_role must be "kv_consumer" or "kv_both", or a load can get blocks '
            "that a running step still writes"
        )
    names = [
        connector_class.__name__
        for connector_class in list_connector_classes(top_level_config)
        if connector_class.get_handshake_metadata is not KVConnectorBase_V1.get_handshake_metadata
    ]
    if len(names) > 1:
        problems.append(f"MultiConnector delivers the handshake metadata of only one of {names}")
    return problems


def list_engine_problems(config: VllmConfig) -> list[str]:
    problems = []
    for name in ("enable_elastic_ep", "enable_fault_tolerance"):
        if getattr(config.parallel_config, name):
            problems.append(f"{name} would change the ranks of a running pod")
    for name in (
        "pipeline_parallel_size",
        "prefill_context_parallel_size",
        "decode_context_parallel_size",
    ):
        if (size := getattr(config.parallel_config, name)) != 1:
            problems.append(f"{name} must be 1, but is {size}")
    speculation = config.speculative_config
    if speculation is not None and speculation.method not in SPECULATION_METHODS:
        problems.append(
            f"the speculative method must be one of {SPECULATION_METHODS}, but is "
            f"{speculation.method!r}"
        )
    keeps_last_block = getattr(speculation, "disable_eagle_block_drop", False)  # Not in vLLM 0.36.
    if config.num_prefill_lookahead_tokens > 1 and keeps_last_block:
        problems.append("disable_eagle_block_drop needs a draft model with one module")
    if config.model_config.runner_type != "generate":
        problems.append(f"the runner must be 'generate', not {config.model_config.runner_type!r}")
    if config.model_config.enable_sleep_mode:
        problems.append("enable_sleep_mode would move the cache while transfers use it")
    if config.weight_transfer_config is not None:
        problems.append("weight_transfer_config would change the weights after they were compared")
    if getattr(getattr(config, "aux_output_config", None), "enable_return_routed_experts", False):
        problems.append(
            "enable_return_routed_experts must be unset, because the routing of a transferred "
            "prompt is unknown, and vLLM would compute the prompt again"
        )
    if getattr(envs, "VLLM_DISABLE_REQUEST_ID_RANDOMIZATION", False):
        problems.append(
            "VLLM_DISABLE_REQUEST_ID_RANDOMIZATION must be unset, or a retry stops the engine "
            "while the first attempt still has its request id"
        )
    if envs.VLLM_PLUGINS is not None and "kvhandoff" not in envs.VLLM_PLUGINS:
        problems.append(
            "VLLM_PLUGINS must include kvhandoff, or the API server can present an aborted "
            "response as complete"
        )
    media_config = config.model_config.multimodal_config
    if media_config and media_config.mm_processor_cache_type == "shm":
        problems.append('mm_processor_cache_type must be "lru", or media cannot be compared')
    if media_config and media_config.video_pruning_rate and config.model_config.uses_mrope:
        problems.append(
            "video_pruning_rate must be unset for a model with M-RoPE, because the positions of "
            "later tokens then depend on the encoder's output, which is not transferred"
        )
    return problems


def list_group_problems(config: VllmConfig, group: Any, group_count: int) -> list[str]:
    try:
        retention, _ = get_retention(group)
    except ValueError as error:
        return [str(error)]
    method = getattr(config.speculative_config, "method", None)
    if method == "draft_model" and retention != Retention.ALL and group_count > 1:
        return [
            "the speculative method 'draft_model' needs --disable-hybrid-kv-cache-manager if the "
            "model has windows or chunked local attention in only some layers"
        ]
    return []


def list_cache_problems(config: VllmConfig, cache_config: KVCacheConfig) -> list[str]:
    problems = {
        f"{name} keeps a part of the recurrent state outside its page"
        for name in ("use_kda_recoverssm", "use_replayssm")
        if getattr(config.cache_config, name, False)
    }
    if config.speculative_config and cache_config.has_mamba_layers:
        problems.add(
            "speculative_config is not supported with recurrent layers, because a request that "
            "misses a step would continue from the state of an earlier token"
        )
    match_unit = getattr(config.cache_config, "prefix_match_unit", None)
    group_count = len(cache_config.kv_cache_groups)
    if match_unit is not None and group_count > 1:
        problems.add(
            f"prefix_match_unit must be unset with several cache groups, but is {match_unit}"
        )
    for group in cache_config.kv_cache_groups:
        problems.update(list_group_problems(config, group, group_count))
    return sorted(problems)


def list_architecture_problems(config: VllmConfig) -> list[str]:
    rank_count = config.parallel_config.tensor_parallel_size
    compared_counts = find_rank_counts(config.model_config, create_options(config).comparison_file)
    if compared_counts and (rank_count == 1 or compared_counts != RankCounts.ONE):
        return []
    return [
        f"answers of the architecture {get_architecture_name(config.model_config)} after a handoff "
        f"were never compared with a plain instance's at tensor_parallel_size {rank_count} "
        f"with vLLM {vllm.__version__}; run "
        f"`python -m kvhandoff.vllm.compare --model MODEL --rank-counts {rank_count} {rank_count} "
        "--comparison-file FILE`, and set comparison_file to FILE"
    ]


def can_transfer_histories(config: VllmConfig, cache_config: KVCacheConfig) -> bool:
    """Whether gateways may plan history loads with this instance. Only a worker may call it.

    A prefix hit has no window or recurrent state for the ends of a shorter range, a draft model's
    last page depends on later tokens, and another connector can cache pages that it fails to load.
    """
    options, groups = create_options(config), cache_config.kv_cache_groups
    method = getattr(config.speculative_config, "method", None)
    return bool(
        options.history_transfer
        and options.api_address
        and config.cache_config.enable_prefix_caching
        and [get_retention(group)[0] for group in groups] == [Retention.ALL]
        and method not in DRAFT_MODEL_METHODS
        and len(list_connector_classes(get_current_vllm_config().kv_transfer_config)) == 1
    )


def check_configuration(config: VllmConfig, cache_config: KVCacheConfig) -> None:
    """Raises ValueError with every setting that the connector cannot serve.

    Only a worker may call it, because vLLM exposes the top-level configuration only there. The
    workers create their connectors before the engine core does.
    """
    top_level_config = get_current_vllm_config().kv_transfer_config
    problems = list_transfer_problems(top_level_config, config.kv_transfer_config.is_kv_consumer)
    problems += list_engine_problems(config) + list_cache_problems(config, cache_config)
    problems += list_architecture_problems(config)
    if problems:
        raise ValueError(f"KvHandoffConnector cannot serve this instance: {'; '.join(problems)}")
