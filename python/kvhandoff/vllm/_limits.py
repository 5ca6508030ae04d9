"""The limits that decide whether an instance can run a request. journal/instance-limits.md has
vLLM's whole list."""

import vllm
from vllm import envs
from vllm.config import VllmConfig

from kvhandoff import _native
from kvhandoff.vllm._frontend import VALIDATION_ARGUMENTS, read_arguments
from kvhandoff.vllm._hashing import hash_value
from kvhandoff.vllm._replay_digest import describe_sampler

# The fields that vLLM's validation reads, for each part of its configuration.
MODEL_FIELDS = (
    "allowed_local_media_path",
    "allowed_media_domains",
    "enable_prompt_embeds",
    "enable_return_routed_experts",
    "enable_trace_replay",
    "max_logprobs",
    "max_model_len",
    "return_sampling_mask",
    "skip_tokenizer_init",
)
MEDIA_FIELDS = (
    "enable_mm_embeds",
    "language_model_only",
    "limit_per_prompt",
    "media_io_kwargs",
    "mm_processor_kwargs",
)
ENCODER_FIELDS = ("encoder_cache_size", "max_num_encoder_input_tokens")
GRAMMAR_FIELDS = ("backend", "reasoning_parser")
VARIABLE_PREFIXES = ("VLLM_MAX_", "VLLM_HTTP_MAX_", "VLLM_MEDIA_URL_")


def read_fields(source: object, names: tuple[str, ...]) -> list[str]:
    return [repr(getattr(source, name, None)) for name in names]


def compute_validation_digest(config: VllmConfig) -> int:
    """Instances with equal digests accept the same requests, and can replay each other's streams.
    A gateway uses it only to select the instances that it asks."""
    media_config, arguments = config.model_config.multimodal_config, read_arguments()
    variables = tuple(name for name in sorted(dir(envs)) if name.startswith(VARIABLE_PREFIXES))
    factors = [
        vllm.__version__,
        read_fields(config.model_config, MODEL_FIELDS),
        read_fields(media_config, MEDIA_FIELDS),
        read_fields(config.scheduler_config if media_config else None, ENCODER_FIELDS),
        read_fields(config.structured_outputs_config, GRAMMAR_FIELDS),
        read_fields(config.cache_config, ("kv_sharing_fast_prefill",)),
        read_fields(config.speculative_config, ("method",)),
        read_fields(envs, variables),
        [arguments.get(name) for name in VALIDATION_ARGUMENTS],
        describe_sampler(config),
        config.model_config.get_diff_sampling_param(),
        config.model_config.try_get_generation_config().get("eos_token_id"),
    ]
    return int(hash_value(factors)[:16], 16)


def create_request_limits(config: VllmConfig) -> _native.RequestLimits:
    max_logprobs = config.model_config.max_logprobs
    return _native.RequestLimits(
        max_sequence_tokens=config.model_config.max_model_len,
        max_logprobs=max_logprobs if max_logprobs >= 0 else None,
        max_active_adapters=config.lora_config.max_loras if config.lora_config else 0,
        validation_digest=compute_validation_digest(config),
    )


def count_stream_slots(config: VllmConfig) -> int:
    scheduler = config.scheduler_config
    limits = scheduler.max_num_seqs, scheduler.max_num_active_seqs, scheduler.max_num_queued_reqs
    return int(min(limit for limit in limits if limit is not None))
