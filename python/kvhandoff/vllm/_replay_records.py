"""The text in which an API server describes a stream's tokens, so that another one can replay them.

The text is a JSON array without its brackets. A gateway stores it without interpreting it. Its
first element is a `Header`. Each further one is a record of one `RequestOutput`, exactly as the
route received it, because the results of vLLM's parsers depend on the chunk boundaries.
"""

import json
from collections.abc import Sequence
from typing import Annotated, Literal, NamedTuple

import msgspec
from vllm.logprobs import Logprob
from vllm.outputs import CompletionOutput

# The key of `kv_transfer_params` in which a gateway sends the text.
RECORDS_PARAMETER = "replay"
# No instance replays a text that has this element.
INVALID_RECORD = ",null"

Index = Annotated[int, msgspec.Meta(ge=0)]
# The token id, log probability, rank and text of each candidate for one position.
Candidates = Annotated[
    list[tuple[Index, float, int | None, str | None]], msgspec.Meta(min_length=1)
]


class Header(NamedTuple):
    """Describes the request on the instance that began its stream."""

    digest: str
    max_tokens: int
    # The local time of the chat template, in ISO format. Empty on a route without a template.
    prompt_time: str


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


def format_header(header: Header) -> str:
    """The result has no comma."""
    return json.dumps(" ".join(map(str, header)))


def parse_header(text: str) -> Header:
    """Raises ValueError unless the records `text` start with a valid header."""
    fields = msgspec.json.decode(text.partition(",")[0], type=str).split(" ")
    if len(fields) != len(Header._fields):
        raise ValueError("the records are from another release of kvhandoff")
    return Header(fields[0], int(fields[1]), fields[2])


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


def parse_records(text: str) -> list[list[Chunk]]:
    """Returns the records after the header. Raises ValueError if `text` is malformed."""
    try:
        # Unlike msgspec, the json module keeps an infinite log probability.
        _, *elements = json.loads(f"[{text}]")
    except RecursionError as error:
        raise ValueError("the records are nested too deeply") from error
    records = msgspec.convert(
        elements, list[Index | Annotated[list[Chunk], msgspec.Meta(min_length=1)]]
    )
    return [[Chunk(0, [each])] if isinstance(each, int) else each for each in records]
