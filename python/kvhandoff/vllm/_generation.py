"""What only the engine knows about a request, and a gateway needs to move its stream."""

import copy
import dataclasses
import hashlib
import json

from vllm.config import VllmConfig
from vllm.sampling_params import SamplingParams
from vllm.tokenizers import TokenizerLike, cached_tokenizer_from_config
from vllm.v1.engine.detokenizer import IncrementalDetokenizer
from vllm.v1.request import Request

from kvhandoff.vllm._parameters import parse_parameters

# These fields of SamplingParams have the same effect wherever the prompt ends.
DIGESTED_FIELDS = frozenset(
    [
        "temperature",
        "top_p",
        "top_k",
        "min_p",
        "repetition_penalty",
        "logit_bias",
        "allowed_token_ids",
        "ignore_eos",
        "stop_token_ids",
        "_eos_token_id",
        "_all_stop_token_ids",
        "skip_special_tokens",
        "spaces_between_special_tokens",
    ]
)
# The gateway adjusts the token limits, and the others do not change the text.
IGNORED_FIELDS = frozenset(
    [
        "max_tokens",
        "min_tokens",
        "output_kind",
        "stream_interval",
        "skip_clone",
        "skip_reading_prefix_cache",
        "_watermarking_skipped",
    ]
)
# Any other field, including one that a later vLLM adds, must have its default value.
REQUIRED_DEFAULTS = {
    name: getattr(SamplingParams(), name)
    for name in SamplingParams.__struct_fields__
    # `_depends_only_on_tokens` has its own rule for the last two.
    if name not in DIGESTED_FIELDS | IGNORED_FIELDS | {"extra_args", "watermarking"}
}
# The text of a token depends on the few tokens before it.
CONTEXT_TOKEN_COUNT = 64


@dataclasses.dataclass(frozen=True)
class GenerationReport:
    """src/gateway/openai/generation_report.h describes the fields."""

    prompt_token_count: int
    max_tokens: int
    is_resumable: bool
    sampling_digest: str
    resumed_token_count: int
    resumed_text_bytes: int
    allows_early_token: bool


def create_generation_report(
    request: Request, config: VllmConfig, fingerprint: str, adapter_digest: str | None
) -> GenerationReport:
    """Describes `request` with the server's defaults applied.

    If it continues a stream, its `kv_transfer_params` say that its prompt ends with
    `generated_token_count` output tokens, and that the client has received `resumed_text`.
    `adapter_digest` is that of `RequestIdentifier.compute_adapter_digest`.
    """
    parameters = parse_parameters(request)
    tokenizer = cached_tokenizer_from_config(config.model_config)
    is_resumable = (
        tokenizer is not None
        and adapter_digest is not None
        and not config.model_config.logits_processors
        and parameters.generated_token_count < request.num_prompt_tokens
        and _depends_only_on_tokens(request)
    )
    token_count = text_bytes = 0
    if is_resumable and parameters.generated_token_count > 0:
        token_count, text_bytes = _find_resume_point(
            request, tokenizer, parameters.generated_token_count, parameters.resumed_text
        )
    model_identity = f"{fingerprint}/{adapter_digest}"
    return GenerationReport(
        prompt_token_count=request.num_prompt_tokens,
        max_tokens=request.max_tokens,
        is_resumable=is_resumable,
        sampling_digest=_compute_digest(request, model_identity) if is_resumable else "",
        resumed_token_count=token_count,
        resumed_text_bytes=text_bytes,
        allows_early_token=is_resumable
        and request.sampling_params.temperature == 0
        and not config.structured_outputs_config.reasoning_parser,
    )


def _depends_only_on_tokens(request: Request) -> bool:
    sampling = request.sampling_params
    return (
        sampling is not None
        and request.prompt_embeds is None
        and not request.mm_features
        and (sampling.extra_args or {}).keys() <= {"kv_transfer_params"}
        and not sampling.watermarking
        and all(
            # The type comes first, because `==` of an array is not a boolean.
            isinstance(value := getattr(sampling, name), type(default) | int) and value == default
            for name, default in REQUIRED_DEFAULTS.items()
        )
    )


def _compute_digest(request: Request, model_identity: str) -> str:
    values = {name: getattr(request.sampling_params, name) for name in DIGESTED_FIELDS}
    values["stop_token_ids"] = set(values["stop_token_ids"] or ())
    text = json.dumps([model_identity, values], sort_keys=True, default=sorted)
    return hashlib.sha256(text.encode()).hexdigest()


def _find_resume_point(
    request: Request, tokenizer: TokenizerLike, token_count: int, client_text: str
) -> tuple[int, int]:
    """Returns the most output tokens whose whole text begins `client_text`, and that text's bytes.

    The detokenizer returns text only at a token that leaves no incomplete character. The client may
    have less text than that, because a tool parser withholds what could be the start of a marker.
    """
    original = copy.copy(request)
    original.prompt_token_ids = request.prompt_token_ids[
        -token_count - CONTEXT_TOKEN_COUNT : -token_count
    ]
    detokenizer = IncrementalDetokenizer.from_new_request(tokenizer, original)
    matched_token_count = text_offset = 0
    for count, token_id in enumerate(request.prompt_token_ids[-token_count:], start=1):
        detokenizer.update([token_id], stop_terminated=False)
        text = detokenizer.get_next_output_text(finished=False, delta=True)
        if not client_text.startswith(text, text_offset):
            break
        if text:
            matched_token_count, text_offset = count, text_offset + len(text)
    return matched_token_count, len(client_text[:text_offset].encode())
