"""The text in which an API server describes a stream's tokens, so that another one can replay them.

The text is a JSON array without its brackets. A gateway stores it without interpreting it. Its
first element is the request's digest. Each further one is a record of one `RequestOutput`, exactly
as the route received it, because the results of vLLM's parsers depend on the chunk boundaries.
"""

import json
from collections.abc import Sequence
from typing import Annotated, Literal, NamedTuple

import msgspec
from blake3 import blake3
from vllm.config import VllmConfig
from vllm.logprobs import Logprob
from vllm.multimodal.inputs import MultiModalFeatureSpec
from vllm.outputs import CompletionOutput
from vllm.sampling_params import SamplingType
from vllm.v1.engine import EngineCoreRequest

from kvhandoff.vllm._hashing import hash_value

# It is part of the digest, so an instance replays only the records of its own format.
FORMAT_VERSION = 1
DIGEST_BYTES = 12
# A server's generation config can set these.
SAMPLING_DEFAULTS = ("temperature", "top_p", "top_k", "min_p", "repetition_penalty")
# No instance replays a text that has this element.
INVALID_RECORD = ",null"

Index = Annotated[int, msgspec.Meta(ge=0)]
# The token id, log probability, rank and text of each candidate for one position.
Candidates = Annotated[
    list[tuple[Index, float, int | None, str | None]], msgspec.Meta(min_length=1)
]


class Chunk(NamedTuple):
    """What one `RequestOutput` adds to one sequence."""

    sequence_index: Index
    token_ids: list[Index]
    finish_reason: Literal["stop", "length", "repetition"] | None = None
    stop_reason: int | str | None = None
    logprobs: list[Candidates] | None = None

    def create_logprobs(self) -> list[dict[int, Logprob]]:
        return [
            {token_id: Logprob(*values) for token_id, *values in candidates}
            for candidates in self.logprobs or ()
        ]


def hash_media(config: VllmConfig, feature: MultiModalFeatureSpec) -> object:
    """Without any cache, vLLM names media by a counter, and always passes on their tensors."""
    has_cache = config.model_config.multimodal_config.mm_processor_cache_gb > 0
    if has_cache or config.cache_config.enable_prefix_caching or not feature.data:
        return feature.mm_hash
    return hash_value(feature.data.get_data())


def compute_request_digest(config: VllmConfig, request: EngineCoreRequest) -> str:
    """Covers what two servers can derive differently from one request body."""
    media = [hash_media(config, feature) for feature in request.mm_features or ()]
    defaults = [getattr(request.sampling_params, name) for name in SAMPLING_DEFAULTS]
    if request.sampling_params.sampling_type == SamplingType.RANDOM_SEED:
        # These select the random numbers that a seed gives.
        defaults += [config.device_config.device_type, config.model_config.use_fp64_gumbel]
    content = msgspec.msgpack.encode((FORMAT_VERSION, request.prompt_token_ids, media, defaults))
    return blake3(content).hexdigest(DIGEST_BYTES)


def format_digest(digest: str) -> str:
    return f'"{digest}"'


def list_chunk_fields(output: CompletionOutput) -> list[object]:
    fields: list[object] = [output.index, list(output.token_ids)]
    if output.finish_reason is not None or output.logprobs is not None:
        fields += [output.finish_reason, output.stop_reason]
    if output.logprobs is not None:
        fields.append(
            [
                [(key, each.logprob, each.rank, each.decoded_token) for key, each in row.items()]
                for row in output.logprobs
            ]
        )
    return fields


def format_record(outputs: Sequence[CompletionOutput]) -> str:
    """The result is one line of ASCII. The usual record is only a token id of sequence 0."""
    first = outputs[0]
    is_plain = first.index == 0 and first.finish_reason is None and first.logprobs is None
    if is_plain and len(outputs) == 1 and len(first.token_ids) == 1:
        return f",{first.token_ids[0]}"
    return "," + json.dumps(list(map(list_chunk_fields, outputs)), separators=(",", ":"))


def parse_records(text: str) -> tuple[object, list[list[Chunk]]]:
    """Returns the digest and the records. Raises ValueError if `text` is malformed."""
    try:
        # Unlike msgspec, the json module keeps an infinite log probability.
        digest, *elements = json.loads(f"[{text}]")
    except RecursionError as error:
        raise ValueError("the records are nested too deeply") from error
    records = msgspec.convert(
        elements, list[Index | Annotated[list[Chunk], msgspec.Meta(min_length=1)]]
    )
    return digest, [[Chunk(0, [each])] if isinstance(each, int) else each for each in records]
