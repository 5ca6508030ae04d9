"""Prompts whose answers are known, a client that records its stream, and open-loop traffic."""

import contextlib
import http.client
import itertools
import json
import math
import random
import secrets
import socket
import threading
import urllib.parse
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Self

from harness.engine import MODEL
from harness.oracle import (
    LOGPROB_TOLERANCE,
    Document,
    compute_logprob_error,
    fetch_reference,
    get_path,
    parse_answer,
    request_logprobs,
)
from harness.processes import get_time_ms, sleep_until

# Each word is one token.
WORDS = (  # noqa: SIM905
    "apple river stone window garden paper music doctor market winter bridge forest silver table "
    "engine coffee island mountain letter school animal circle dinner flower kitchen mirror number "
    "ocean picture queen rabbit summer teacher valley water yellow bottle castle desert family "
    "glass horse iron jacket king lemon money night orange pencil road sugar tiger uncle village "
    "wheel bread cloud dream earth field green house light metal north party radio ship train"
).split()
SENTENCE = "The {} and the {} went to the {} with a {} near the {}"
OUTPUT_TOKEN_COUNT = 8


@dataclass(frozen=True)
class Prompt:
    """A sentence with random words, repeated. The model continues it with `expected_text`, by a
    margin that rounding does not change. Only its log probabilities reveal a single wrong block."""

    text: str
    expected_text: str
    token_count: int
    output_token_count: int
    has_logprobs: bool


def create_prompt(
    token_count: int, output_token_count: int = OUTPUT_TOKEN_COUNT, has_logprobs: bool = False
) -> Prompt:
    """Each call returns a new prompt, which shares no cached block with any other."""
    sentence = SENTENCE.format(*random.SystemRandom().sample(WORDS, SENTENCE.count("{}")))
    tokens = itertools.cycle([*(f" {word}" for word in sentence.split()), "."])
    text, expected_text = (
        "".join(itertools.islice(tokens, count)) for count in (token_count, output_token_count)
    )
    return Prompt(text, expected_text, token_count, output_token_count, has_logprobs)


def create_body(prompt: Prompt) -> dict[str, Any]:
    body = {
        "model": MODEL,
        "prompt": prompt.text,
        "max_tokens": prompt.output_token_count,
        "temperature": 0,
    }
    return request_logprobs(body) if prompt.has_logprobs else body


class Stream:
    """One streamed request. A thread fills in the attributes as the response arrives."""

    def __init__(
        self, url: str, body: Document, timeout_s: float, headers: Mapping[str, str] | None = None
    ) -> None:
        self.request_id = secrets.token_hex(8)
        self.status = 0
        self.headers = http.client.HTTPMessage()
        self.chunks: list[dict[str, Any]] = []
        self.text = ""
        self.error = ""
        # As in docs/run-record.md.
        self.outcome = "disconnected"
        self.is_wrong = False
        self.sent_ms = get_time_ms()
        self.first_token_ms: float | None = None
        # One for each chunk that has text.
        self.token_times_ms: list[float] = []
        self.end_ms = math.inf
        self._is_cancelled = False
        self._has_token_or_end = threading.Event()
        netloc = urllib.parse.urlsplit(url).netloc
        self._connection = http.client.HTTPConnection(netloc, timeout=timeout_s)
        self._connection.request(
            "POST",
            get_path(body),
            json.dumps({**body, "stream": True}).encode(),
            {
                "Content-Type": "application/json",
                "X-Request-Id": self.request_id,
                **(headers or {}),
            },
        )
        self._socket = self._connection.sock
        self._thread = threading.Thread(target=self._receive_response, daemon=True)
        self._thread.start()

    def __repr__(self) -> str:
        return f"Stream({self.request_id}, {self.outcome}, {self.text!r}, {self.error!r})"

    def cancel(self) -> None:
        self._is_cancelled = True
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def wait_for_first_token(self, timeout_s: float) -> bool:
        """Returns False after `timeout_s`, or when the response ends without a token."""
        return self._has_token_or_end.wait(timeout_s) and self.first_token_ms is not None

    def wait_for_end(self) -> Self:
        self._thread.join()
        return self

    def _receive_response(self) -> None:
        try:
            with contextlib.closing(self._connection), self._connection.getresponse() as response:
                self.status, self.headers = response.status, response.headers
                if response.status == 200:
                    self._receive_events(response)
                else:
                    self.error = response.read().decode()
                    self.outcome = "refused" if response.status in (429, 503) else "failed"
        except TimeoutError:
            self.outcome = "timed_out"
        except (OSError, ValueError, http.client.HTTPException) as error:
            self.error = repr(error)
        if self._is_cancelled and self.outcome == "disconnected":
            self.outcome = "cancelled"
        self.end_ms = get_time_ms()
        self._has_token_or_end.set()

    def _receive_events(self, lines: Iterable[bytes]) -> None:
        for line in lines:
            if line.startswith(b": X-KV-Path: "):
                self.headers["X-KV-Path"] = line.split()[-1].decode()
            if not line.startswith(b"data: "):
                continue
            data = line[6:].strip()
            if data == b"[DONE]":
                self.outcome = "completed"
                return
            chunk = json.loads(data)
            if "error" in chunk:
                self.outcome, self.error = "failed", data.decode()
                return
            self.chunks.append(chunk)
            if text := parse_answer([chunk]).text:
                self.text += text
                self.token_times_ms.append(get_time_ms())
            if text or any(choice.get("finish_reason") for choice in chunk["choices"]):
                self.first_token_ms = self.first_token_ms or get_time_ms()
                self._has_token_or_end.set()


class Completion(Stream):
    def __init__(self, url: str, prompt: Prompt, timeout_s: float) -> None:
        self.prompt = prompt
        super().__init__(url, create_body(prompt), timeout_s)

    def get_ttft_ms(self) -> float:
        """A request that did not succeed counts as never answered."""
        if self.first_token_ms is None or self.outcome != "completed" or self.is_wrong:
            return math.inf
        return self.first_token_ms - self.sent_ms

    def matches_text(self, text: str) -> bool:
        return self.text == text if self.outcome == "completed" else text.startswith(self.text)


def check_answers(completions: Iterable[Completion], engine_url: str) -> int:
    """Sets `is_wrong`, and returns how many responses were compared with a reference.

    A response with log probabilities always is. Any other is only if its text is not the expected
    one, because the model may fail to continue a sentence.
    """
    reference_count = 0
    for completion in completions:
        prompt = completion.prompt
        has_logprobs = prompt.has_logprobs and bool(completion.text)
        if not has_logprobs and completion.matches_text(prompt.expected_text):
            continue
        reference_count += 1
        expected = parse_answer([fetch_reference(engine_url, create_body(prompt))])
        error = compute_logprob_error(parse_answer(completion.chunks), expected)
        completion.is_wrong = not completion.matches_text(expected.text) or (
            has_logprobs and error > LOGPROB_TOLERANCE
        )
    return reference_count


@dataclass(frozen=True)
class Arrival:
    time_ms: float
    token_count: int


def generate_arrivals(
    seed: int, rate_per_s: float, duration_s: float, median_token_count: int
) -> Iterator[Arrival]:
    """Poisson arrivals with log-normal prompt lengths."""
    generator = random.Random(seed)
    time_s = 0.0
    while time_s < duration_s:
        factor = min(max(generator.lognormvariate(0, 0.4), 0.5), 2.5)
        yield Arrival(time_s * 1000, round(median_token_count * factor))
        time_s += generator.expovariate(rate_per_s)


class Traffic:
    """Sends `arrivals` from a thread, whatever the responses do."""

    def __init__(self, url: str, arrivals: Iterable[Arrival], timeout_s: float) -> None:
        self.completions: list[Completion] = []
        self.start_ms = get_time_ms()
        self._thread = threading.Thread(
            target=self._send_requests, args=(url, arrivals, timeout_s), daemon=True
        )
        self._thread.start()

    def wait_for_end(self) -> list[Completion]:
        self._thread.join()
        return [completion.wait_for_end() for completion in self.completions]

    def _send_requests(self, url: str, arrivals: Iterable[Arrival], timeout_s: float) -> None:
        for arrival in arrivals:
            sleep_until(self.start_ms + arrival.time_ms)
            self.completions.append(Completion(url, create_prompt(arrival.token_count), timeout_s))


def get_percentile(values: Sequence[float], percent: float) -> float:
    """By the nearest rank, so the 99th percentile of fewer than 100 values is their maximum."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1] if values else math.nan
