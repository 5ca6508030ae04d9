"""Compares a response with that of one instance, which computes the whole request itself.

Greedy text seldom changes when one block is wrong, but log probabilities do. They are comparable
only between engines that run in float32. journal/wrong-block-oracle.md has the measurements.
"""

import math
import secrets
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

from harness.processes import fetch_json

TOP_TOKEN_COUNT = 5
LOGPROB_TOLERANCE = 5e-4
RESPONSE_TIMEOUT_S = 600

Document = Mapping[str, Any]


@dataclass(frozen=True)
class Answer:
    text: str
    # For each output token, those of the most likely candidates in ascending order.
    logprobs: list[list[float]]


def request_logprobs(body: Document) -> dict[str, Any]:
    """Returns `body` with the fields that ask for log probabilities."""
    if "messages" in body:
        return {**body, "logprobs": True, "top_logprobs": TOP_TOKEN_COUNT}
    return {**body, "logprobs": TOP_TOKEN_COUNT}


def parse_answer(documents: Iterable[Document]) -> Answer:
    """`documents` is a response or the chunks of a stream, of a completion or a chat completion."""
    text = ""
    rows = []
    for choice in (choice for document in documents for choice in document["choices"]):
        message = choice.get("delta") or choice.get("message") or {}
        text += choice.get("text") or message.get("content") or ""
        logprobs = choice.get("logprobs") or {}
        rows += [sorted(candidates.values()) for candidates in logprobs.get("top_logprobs", ())]
        rows += [
            sorted(candidate["logprob"] for candidate in token["top_logprobs"])
            for token in logprobs.get("content", ())
        ]
    return Answer(text, rows)


def get_path(body: Document) -> str:
    return "/v1/chat/completions" if "messages" in body else "/v1/completions"


def fetch_response(engine_url: str, body: Document) -> Any:
    return fetch_json(engine_url + get_path(body), body, RESPONSE_TIMEOUT_S)


def fetch_reference(engine_url: str, body: Document) -> Any:
    """Returns the response of an engine that uses neither a transfer nor its prefix cache."""
    return fetch_response(engine_url, request_logprobs(body) | {"cache_salt": secrets.token_hex(8)})


def compute_logprob_error(actual: Answer, expected: Answer) -> float:
    """Returns the largest difference. `actual` may be the beginning of a response."""
    if not 0 < len(actual.logprobs) <= len(expected.logprobs):
        return math.inf
    errors = [
        abs(actual_value - expected_value)
        for actual_row, expected_row in zip(actual.logprobs, expected.logprobs, strict=False)
        # Candidates that have the same text share one entry, so the lengths of the rows can differ.
        for actual_value, expected_value in zip(actual_row[::-1], expected_row[::-1], strict=False)
    ]
    return math.inf if any(map(math.isnan, errors)) else max(errors)


def assert_same_answer(engine_url: str, body: Document, documents: Iterable[Document]) -> None:
    """`documents` must be the whole response to `request_logprobs(body)`."""
    actual = parse_answer(documents)
    expected = parse_answer([fetch_reference(engine_url, body)])
    error = compute_logprob_error(actual, expected)
    assert error <= LOGPROB_TOLERANCE, f"log probabilities differ by {error:.3g}"
    assert len(actual.logprobs) == len(expected.logprobs), "log probabilities are missing"
    assert actual.text == expected.text, f"the text is {actual.text!r}, not {expected.text!r}"
