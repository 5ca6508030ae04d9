"""The digest that two API servers compare before one continues a stream of the other.

It covers the request as the engine gets it, and the settings with which the engine selects tokens.
A field is compared unless it is listed here as exempt. The API server's own settings need no list:
those that act before the engine are resolved in the request, and for those that act after it, the
gateway compares the replayed events.
"""

import dataclasses
import functools
from typing import Any, NamedTuple

import msgspec
from blake3 import blake3
from vllm.config import VllmConfig
from vllm.sampling_params import SamplingType
from vllm.v1.engine import EngineCoreRequest

from kvhandoff.vllm._fields import FIELDS_BY_CLASS
from kvhandoff.vllm._hashing import hash_value
from kvhandoff.vllm._plugins import hash_plugins
from kvhandoff.vllm._replay_scheduler import uses_first_model_runner

# It is part of the digest, so an instance replays only the records of its own format.
FORMAT_VERSION = 2
DIGEST_BYTES = 12


class ReplayFields(NamedTuple):
    """The field names of one class, separated by whitespace."""

    # The digest has the field's value, and the replayed tokens restore any state that it causes.
    compared: str = ""
    # Another check covers the field, or the digest has what it resolves to.
    indirect: str = ""
    # The field has no effect on which tokens are selected.
    unrelated: str = ""


# The fields of all supported releases. Those that can change the KV state need no entry, because a
# gateway compares the fingerprint.
REPLAY_FIELDS_BY_CLASS = {
    "SamplingParams": ReplayFields(
        compared="""
            _all_stop_token_ids _bad_words_token_ids _detokenize_logprobs _eos_token_id
            _watermarking_skipped allowed_token_ids bad_words detokenize flat_logprobs
            frequency_penalty ignore_eos include_stop_str_in_output logit_bias logprob_token_ids
            logprobs min_p min_tokens n output_kind output_text_buffer_length presence_penalty
            prompt_logprob_start prompt_logprob_token_ids prompt_logprobs repetition_detection
            repetition_penalty routed_experts_prompt_start seed skip_reading_prefix_cache
            skip_special_tokens spaces_between_special_tokens stop stop_token_ids stream_interval
            structured_outputs temperature thinking_token_budget top_k top_p trace_decode_token_ids
            watermarking
        """,
        # The records have `max_tokens`, which a replay restores.
        indirect="_stop_token_ids_set extra_args max_tokens",
        unrelated="skip_clone",
    ),
    "EngineCoreRequest": ReplayFields(
        compared="pooling_params reasoning_ended reasoning_parser_kwargs resumable",
        # The `GenerationReport` covers the adapter and the media. Embeddings exclude a replay.
        indirect="""
            lora_request mm_features prompt_embeds prompt_is_token_ids prompt_token_ids
            sampling_params
        """,
        unrelated="""
            abort_immediately arrival_time block_hashes cache_salt client_index current_wave
            data_parallel_rank external_req_id kv_hints priority request_id session_id trace_headers
        """,
    ),
    "VllmConfig": ReplayFields(
        compared="reasoning_config structured_outputs_config watermark_config",
        indirect="aux_output_config",
        unrelated="""
            ec_events_config ec_manager_config ec_transfer_config engram_config instance_id
            kv_events_config kv_transfer_config logging_config num_hash_lookahead_tokens
            observability_config offload_config profiler_config shutdown_timeout watchdog_config
        """,
    ),
    "ModelConfig": ReplayFields(
        compared="logits_processors logprobs_mode masked_token_ids use_fp64_gumbel",
        indirect="""
            generation_config override_generation_config return_sampling_mask skip_tokenizer_init
        """,
        unrelated="""
            allow_deprecated_quantization allowed_local_media_path allowed_media_domains
            disable_cascade_attn enable_cumem_allocator enable_nccl_comm_suspend
            enable_prompt_embeds enable_trace_replay hf_token is_submodel_config max_logprobs
            pooler_config renderer_num_workers served_model_name sleep_mode_backend
            sleep_mode_offload_cudagraph sleep_preserve_parameter_names
        """,
    ),
}


@functools.cache
def list_compared_names(cls: Any) -> list[str]:
    """A field that is not classified, as one of a later release, is compared too."""
    if dataclasses.is_dataclass(cls):
        names = {field.name for field in dataclasses.fields(cls)}
    else:
        names = set(cls.__struct_fields__)
    for base in cls.__mro__:
        if fields := REPLAY_FIELDS_BY_CLASS.get(base.__name__):
            names -= {*fields.indirect.split(), *fields.unrelated.split()}
        if state_fields := FIELDS_BY_CLASS.get(base.__name__):
            names -= set(" ".join(state_fields._replace(unrelated="")).split())
    return sorted(names)


def read_compared_values(source: Any) -> dict[str, object]:
    return {name: getattr(source, name) for name in list_compared_names(source.__class__)}


def describe_sampler(config: VllmConfig) -> list[object]:
    """The settings with which an engine selects tokens, apart from those in each request."""
    return [
        FORMAT_VERSION,
        read_compared_values(config),
        read_compared_values(config.model_config),
        uses_first_model_runner(config),
        hash_plugins(
            config.structured_outputs_config.reasoning_parser_plugin,
            *config.model_config.logits_processors or (),
        ),
    ]


@functools.cache
def hash_vocabulary(renderer: Any) -> str:
    """A grammar's allowed tokens depend on it. The first call takes up to a second."""
    vocabulary = renderer.tokenizer.get_vocab() if renderer.tokenizer is not None else {}
    return blake3(msgspec.msgpack.encode(vocabulary, order="sorted")).hexdigest()


def compute_request_digest(config: VllmConfig, renderer: Any, request: EngineCoreRequest) -> str:
    """Covers what two servers can derive differently from one request body."""
    sampling = request.sampling_params
    factors = [
        describe_sampler(config),
        hash_vocabulary(renderer),
        read_compared_values(request),
        read_compared_values(sampling),
        (sampling.extra_args or {}) | {"kv_transfer_params": None},
        # It selects the random numbers that a seed gives.
        sampling.sampling_type == SamplingType.RANDOM_SEED and config.device_config.device_type,
    ]
    content = msgspec.msgpack.encode((hash_value(factors), request.prompt_token_ids))
    return blake3(content).hexdigest(DIGEST_BYTES)
