"""Digests of everything that determines a request's KV state, which both sides compare."""

import array
import contextlib
import inspect
import logging
import secrets
import sys
import time
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import torch
import vllm
from blake3 import blake3
from vllm import envs
from vllm.config import LoadConfig, ModelConfig, VllmConfig
from vllm.platforms import current_platform
from vllm.utils.jsontree import json_iter_leaves
from vllm.v1.kv_cache_interface import KVCacheConfig, KVCacheSpec, MambaSpec, MLAAttentionSpec
from vllm.v1.request import Request

from kvhandoff.vllm._adapters import AdapterRegistry, AdapterVersion
from kvhandoff.vllm._architectures import (
    RankCounts,
    find_rank_counts,
    get_release,
    list_registered_classes,
)
from kvhandoff.vllm._cache_groups import get_layer_specs
from kvhandoff.vllm._callers import find_caller, find_draft_model, find_executor, find_model
from kvhandoff.vllm._configuration import create_options
from kvhandoff.vllm._fields import ENVIRONMENT_VARIABLES, get_compared_values
from kvhandoff.vllm._hashing import hash_value, normalize_value
from kvhandoff.vllm._quantization import hash_quantization_settings, preserve_nested_rule_order
from kvhandoff.vllm._weight_changes import WeightMonitor, WeightVersion
from kvhandoff.vllm._weights import hash_weights

logger = logging.getLogger("vllm.kvhandoff")

# These keys of the model's configuration say where it was loaded from, not what it computes.
ORIGIN_KEYS = ("_name_or_path", "name_or_path", "_commit_hash", "transformers_version")
# vLLM raises this value of a draft model to max_model_len, if that changes no rotary frequency.
DRAFT_LENGTH_KEY = "max_position_embeddings"
DRAFT_METHODS_WITHOUT_CACHE = ("medusa", "mlp_speculator")


def remove_keys(value: object, keys: tuple[str, ...]) -> object:
    if not isinstance(value, dict):
        return value
    return {key: remove_keys(item, keys) for key, item in value.items() if key not in keys}


def get_long_rope_mode(model_config: ModelConfig) -> object:
    """LongRoPE uses other factors at every position if max_model_len exceeds the trained length."""
    parameters = getattr(model_config.hf_text_config, "rope_parameters", None) or {}
    if "longrope" not in str(parameters):
        return None
    length = model_config.max_model_len
    trained_length = parameters.get("original_max_position_embeddings")
    return length > trained_length if trained_length else length


def describe_temperature_tuning(model: Any) -> dict[str, object]:
    """Llama 4 derives it from max_model_len or the generation configuration. Its multimodal class
    does so in a copy of the model's configuration, so only the layers have the value."""
    modules = () if model is None else model.modules()
    has_tuning = any(getattr(module, "attn_temperature_tuning", False) for module in modules)
    return {"attn_temperature_tuning": True} if has_tuning else {}


def hash_external_code(model: Any) -> str:
    """Covers remote code, plugins and Transformers' models, which vLLM's version does not."""
    sources = set()
    for name in {type(module).__module__ for module in model.modules()}:
        if name.partition(".")[0] not in ("vllm", "torch"):
            with contextlib.suppress(KeyError, OSError, TypeError):  # The module has no source.
                name = inspect.getsource(sys.modules[name])
            sources.add(name)
    return hash_value(sources)


def describe_registered_classes(model_config: ModelConfig) -> dict[str, object]:
    """Another of vLLM's own classes can load the same weights, and compute another state."""
    classes = list_registered_classes(model_config)
    return {"registered_classes": classes} if classes else {}


def describe_model(
    config: VllmConfig, model_config: ModelConfig, load_config: LoadConfig, model: Any
) -> dict[str, object]:
    ignored_keys = ORIGIN_KEYS + (
        () if model_config is config.model_config else (DRAFT_LENGTH_KEY,)
    )
    hf_config = remove_keys(normalize_value(model_config.hf_config.to_dict()), ignored_keys)
    return get_compared_values(model_config) | {
        "weights": hash_weights(model_config, load_config, model),
        "hf_config": hash_value(preserve_nested_rule_order(hf_config)),
        "uses_transformers": model_config.using_transformers_backend(),
        "external_code": None if model is None else hash_external_code(model),
        "use_mla": model_config.use_mla,
        "sliding_window": model_config.get_sliding_window(),
        "long_rope": get_long_rope_mode(model_config),
        **describe_temperature_tuning(model),
        **describe_registered_classes(model_config),
    }


def describe_draft_model(config: VllmConfig) -> dict[str, object] | None:
    speculation = config.speculative_config
    if speculation is None or speculation.method in DRAFT_METHODS_WITHOUT_CACHE:
        return None
    draft_config = speculation.draft_model_config
    if draft_config is None or draft_config is speculation.target_model_config:  # As for n-grams.
        return None
    factors = get_compared_values(speculation)
    factors["lookahead_tokens"] = config.num_prefill_lookahead_tokens
    if draft_config.model == config.model_config.model and speculation.method == "mtp":
        # Its weights are the target's.
        return (
            factors | get_compared_values(draft_config) | describe_registered_classes(draft_config)
        )
    load_config = speculation.draft_load_config or config.load_config
    model = find_draft_model()
    modules = () if model is None else model.modules()
    factors["quantization_files"] = hash_quantization_settings(draft_config, modules)
    return factors | describe_model(config, draft_config, load_config, model)


def describe_encoding(spec: Any, cache: torch.Tensor) -> str:
    """vLLM gives a quantized cache an integer type, whose meaning depends on the hardware."""
    if cache.is_floating_point():
        return ""
    # FP8 is E4M3FNUZ on AMD's MI300 and E4M3FN elsewhere, and the values differ by a factor of 2.
    encoding = f" {current_platform.device_type} {current_platform.fp8_dtype()}"
    if spec.kv_quant_mode.name == "FP8_PER_TENSOR" and not isinstance(spec, MLAAttentionSpec):
        return encoding
    # Other formats have scales in the page, which each generation's kernels store in their own way.
    return f"{encoding} {getattr(current_platform.get_device_capability(), 'major', None)}"


def describe_layers(
    config: VllmConfig, specs: dict[str, KVCacheSpec], caches: dict[str, torch.Tensor]
) -> dict[str, str]:
    """Maps each format of one head's page to a digest of the names of the layers that have it."""
    formats: dict[str, set[str]] = {}
    for name, spec in specs.items():
        if isinstance(spec, MambaSpec):  # Its tensor has the bytes of all heads as one channel.
            # One backend serves all platforms, but the CPU kernel transposes each head's state.
            description = f"{spec.mamba_type.name} {spec.dtypes} {config.device_config.device_type}"
        else:  # The dimensions are block, head, token and channel.
            cache = caches[name]
            description = f"{cache.dtype} {tuple(cache.shape[2:])}{describe_encoding(spec, cache)}"
        if (layer := config.compilation_config.static_forward_context.get(name)) is not None:
            description += f" {layer.get_attn_backend().get_name()}"
            # The CPU backend packs a page differently for each instruction set.
            description += f" {getattr(layer, 'isa', '')}"
        formats.setdefault(description, set()).add(name)
    return {description: hash_value(names)[:16] for description, names in formats.items()}


def compute_fingerprint(
    config: VllmConfig,
    kv_cache_config: KVCacheConfig,
    caches: dict[str, torch.Tensor],
    state_description: str,
) -> str:
    """Every rank has to call it in `register_kv_caches`. It logs its inputs, for comparison.

    `state_description` is that of the `PagedLayout`.
    """
    start_time = time.monotonic()
    cache_config = config.cache_config
    layout = cache_config.get_resolved_kv_cache_layout().name
    is_quantized = cache_config.cache_dtype not in ("auto", "float16", "bfloat16")
    factors = {
        "vllm_version": get_release(vllm.__version__),
        "model": describe_model(config, config.model_config, config.load_config, find_model()),
        "draft_model": describe_draft_model(config),
        "quantization_files": hash_quantization_settings(config.model_config, [config]),
        "attention": get_compared_values(config.attention_config),
        "diffusion": get_compared_values(config.diffusion_config),
        "other_settings": [
            get_compared_values(each)
            for each in (
                config,
                config.load_config,
                config.parallel_config,
                config.scheduler_config,
            )
        ],
        "environment": {name: getattr(envs, name, None) for name in ENVIRONMENT_VARIABLES},
        "cache": get_compared_values(cache_config),
        "cache_quantization": is_quantized
        and [cache_config.cache_dtype, sorted(cache_config.kv_cache_dtype_skip_layers)],
        "cache_groups": state_description,
        "page_layout": layout.replace("L", "").replace("B", ""),
        "layers": [
            describe_layers(config, get_layer_specs(group), caches)
            for group in kv_cache_config.kv_cache_groups
        ],
    }
    comparison_file = create_options(config).comparison_file
    if find_rank_counts(config.model_config, comparison_file) != RankCounts.ANY:
        factors["rank_count"] = config.parallel_config.tensor_parallel_size
    fingerprint = hash_value(factors)[:32]
    duration = time.monotonic() - start_time
    logger.info("KV handoff fingerprint %s (%.2f s) of %s", fingerprint, duration, factors)
    return fingerprint


def hash_media_settings(model_config: ModelConfig) -> str:
    media_config = model_config.multimodal_config
    scale_path = media_config and media_config.mm_encoder_fp8_scale_path
    factors = get_compared_values(media_config)
    factors["encoder_scales"] = scale_path and Path(scale_path).read_text()
    if media_config and media_config.mm_device_do_normalize:
        # The worker then applies a part of these settings, after the request's tensors are hashed.
        factors["processor"] = remove_keys(model_config.hf_image_processor_config, ORIGIN_KEYS)
        factors["processor_overrides"] = media_config.mm_processor_kwargs or None
    return hash_value(factors)


def is_metadata_only(feature: Any) -> bool:
    """Pixels, audio and embeddings have several values for each token, unlike a grid's size."""
    return getattr(feature, "is_metadata_only", False) or not any(
        (leaf.is_floating_point() or leaf.dtype == torch.uint8)
        and leaf.numel() > feature.mm_position.length
        for leaf in json_iter_leaves(feature.data.get_data())
        if isinstance(leaf, torch.Tensor)
    )


def pack_token_ids(token_ids: list[int]) -> memoryview:
    """Returns the bytes of each id as a signed 64-bit integer."""
    try:
        # CPython converts to the unsigned type in a third of the time.
        return memoryview(array.array("Q", token_ids)).cast("B")
    except OverflowError:
        return memoryview(array.array("q", token_ids)).cast("B")


def salt_cache_keys(request: Request, salt: str) -> None:
    """Keeps `request` from hitting blocks and encoder outputs that were cached without `salt`."""
    request.cache_salt = salt + (request.cache_salt or "")
    for feature in request.mm_features:
        if feature.mm_hash not in (None, feature.identifier):  # The encoder uses the adapter.
            feature.identifier = salt + feature.identifier


@dataclass
class RequestRecord:
    client_cache_salt: str | None
    weights: WeightVersion
    adapter: AdapterVersion | None
    media_digests: list[str]
    prompt_digest: bytes | None = None


class RequestIdentifier:
    """Computes requests' content digests. Create it while vLLM's engine core starts."""

    def __init__(self, config: VllmConfig) -> None:
        self._records = weakref.WeakKeyDictionary[Request, RequestRecord]()
        self._media_settings = hash_media_settings(config.model_config)
        # An encoder cache connector finds its entries by vLLM's identifier.
        self._keeps_media_identifiers = config.ec_transfer_config is not None
        self._lora_settings = get_compared_values(config.lora_config)
        self._weights = WeightMonitor(
            find_caller("collective_rpc"),
            has_shared_experts=config.parallel_config.data_parallel_size > 1,
        )
        self._adapters: AdapterRegistry | None = None
        if config.lora_config:
            if (executor := find_executor()) is None:
                raise ValueError("enable_lora needs a connector that vLLM's engine core creates")
            self._adapters = AdapterRegistry(executor, config.lora_config.max_cpu_loras)
            self._lora_settings["target_modules"] = set(config.lora_config.target_modules or ())

    def watch_adapter_names(self, on_names: Callable[[list[str]], None]) -> None:
        if self._adapters:
            self._adapters.on_names = on_names

    def add_request(self, request: Request) -> None:
        """Call it for every request, before vLLM looks it up in the prefix cache."""
        adapter = None
        if self._adapters and request.lora_request:
            adapter = self._adapters.add_request(request)
        media_digests = [self._hash_media(feature) for feature in request.mm_features]
        weights = self._weights.version
        self._records[request] = RequestRecord(
            request.cache_salt or None, weights, adapter, media_digests
        )
        for feature, digest in zip(request.mm_features, media_digests, strict=True):
            # A reused uuid would hit another input's state, which the digest would then misname.
            if feature.data and not self._keeps_media_identifiers:
                feature.identifier = weights.cache_salt + digest + feature.identifier
                feature.mm_hash = feature.mm_hash and weights.cache_salt + digest + feature.mm_hash
            elif feature.mm_hash and not feature.identifier.endswith(feature.mm_hash):
                feature.identifier = feature.mm_hash  # vLLM's Rust frontend has passed on a uuid.
        if salt := weights.cache_salt + (adapter.cache_salt if adapter else ""):
            salt_cache_keys(request, salt)
        if salt or media_digests:
            request.block_hashes.clear()
            request.update_block_hashes()

    def compute_digest(self, request: Request) -> bytes:
        """Returns random bytes, which match nothing, once the request's weights are uncertain."""
        record = self._records[request]
        if record.prompt_digest is None:
            record.prompt_digest = self._hash_prompt(request, record)
        if (weights_digest := self.compute_weights_digest(request)) is None:
            return secrets.token_bytes(len(record.prompt_digest))
        if not weights_digest:
            return record.prompt_digest
        return blake3(record.prompt_digest + weights_digest.encode()).digest()

    def compute_weights_digest(self, request: Request) -> str | None:
        """Covers what the fingerprint does not: an adapter, and changes of the model's weights.

        Returns "" if there is neither, and None if the weights are uncertain or have changed since
        `request` arrived.
        """
        record = self._records[request]
        if self.has_outdated_weights(request) or record.weights.digest is None:
            return None
        if not (self._adapters and record.adapter):
            return record.weights.digest
        if (digest := self._adapters.get_digest(record.adapter)) is None:
            return None
        is_3d = request.lora_request.is_3d_lora_weight
        return hash_value([record.weights.digest, digest, self._lora_settings, is_3d])

    def has_outdated_weights(self, request: Request) -> bool:
        """Whether the model's weights have changed since `request` arrived."""
        return self._records[request].weights is not self._weights.version

    def _hash_prompt(self, request: Request, record: RequestRecord) -> bytes:
        factors = {
            "cache_salt": record.client_cache_salt,
            "embeddings": request.prompt_embeds,
            "is_token": request.prompt_is_token_ids,
            "media": record.media_digests,
            "media_positions": [feature.mm_position for feature in request.mm_features],
        }
        digest = blake3(hash_value(factors).encode())
        digest.update(pack_token_ids(request.all_token_ids[: request.num_prompt_tokens]))
        return digest.digest()

    def _hash_media(self, feature: Any) -> str:
        """Uses the encoder's input tensors. vLLM's identifier can be a client's name or a counter,
        and otherwise depends on the model's path."""
        # With a separate encoder instance, the identifier is the key of its output.
        key = feature.identifier if feature.data and is_metadata_only(feature) else None
        data = feature.data.get_data() if feature.data else secrets.token_hex()
        if self._keeps_media_identifiers and self._weights.version.cache_salt:
            data = secrets.token_hex()  # The encoder's output may be that of earlier weights.
        return hash_value([self._media_settings, feature.modality, data, key])
