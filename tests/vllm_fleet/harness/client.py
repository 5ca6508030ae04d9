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
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from harness.engine import MODEL
from harness.processes import fetch_json, get_time_ms, sleep_until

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
    """A sentence with random words, repeated. The model continues it from the KV state, with a
    margin that rounding does not change, so any batch size gives `expected_text`."""

    text: str
    expected_text: str
    token_count: int
    output_token_count: int


def create_prompt(token_count: int, output_token_count: int = OUTPUT_TOKEN_COUNT) -> Prompt:
    """Each call returns a new prompt, which shares no cached block with any other."""
    sentence = SENTENCE.format(*random.SystemRandom().sample(WORDS, SENTENCE.count("{}")))
    tokens = itertools.cycle([*(f" {word}" for word in sentence.split()), "."])
    text, expected_text = (
        "".join(itertools.islice(tokens, count)) for count in (token_count, output_token_count)
    )
    return Prompt(text, expected_text, token_count, output_token_count)


def create_body(prompt: Prompt) -> dict[str, Any]:
    return {
        "model": MODEL,
        "prompt": prompt.text,
        "max_tokens": prompt.output_token_count,
        "temperature": 0,
    }


class Completion:
    """One streamed request. A thread fills in the attributes as the response arrives."""

    def __init__(self, url: str, prompt: Prompt, timeout_s: float) -> None:
        self.prompt = prompt
        self.request_id = secrets.token_hex(8)
        self.status = 0
        self.headers = http.client.HTTPMessage()
        self.text = ""
        self.error = ""
        # As in docs/run-record.md.
        self.outcome = "disconnected"
        self.is_wrong = False
        self.sent_ms = get_time_ms()
        self.first_token_ms: float | None = None
        self.end_ms = math.inf
        self._is_cancelled = False
        netloc = urllib.parse.urlsplit(url).netloc
        self._connection = http.client.HTTPConnection(netloc, timeout=timeout_s)
        headers = {"Content-Type": "application/json", "X-Request-Id": self.request_id}
        body = json.dumps({**create_body(prompt), "stream": True}).encode()
        self._connection.request("POST", "/v1/completions", body, headers)
        self._socket = self._connection.sock
        self._thread = threading.Thread(target=self._receive_response, daemon=True)
        self._thread.start()

    def __repr__(self) -> str:
        return f"Completion({self.request_id}, {self.outcome}, {self.text!r}, {self.error!r})"

    def get_ttft_ms(self) -> float:
        """A request that did not succeed counts as never answered."""
        if self.first_token_ms is None or self.outcome != "completed" or self.is_wrong:
            return math.inf
        return self.first_token_ms - self.sent_ms

    def cancel(self) -> None:
        self._is_cancelled = True
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def wait_for_end(self) -> "Completion":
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

    def _receive_events(self, lines: Iterable[bytes]) -> None:
        for data in (line[6:].strip() for line in lines if line.startswith(b"data: ")):
            if data == b"[DONE]":
                self.outcome = "completed"
                return
            chunk = json.loads(data)
            if "error" in chunk:
                self.outcome, self.error = "failed", data.decode()
                return
            self.first_token_ms = self.first_token_ms or get_time_ms()
            self.text += "".join(choice["text"] for choice in chunk["choices"])


def check_texts(completions: Iterable[Completion], engine_url: str) -> int:
    """Sets `is_wrong`, and returns how many texts differed from the expected ones.

    The model may fail to continue a sentence. So such a text is wrong only if the engine, alone and
    without its prefix cache, gives another one.
    """
    difference_count = 0
    for completion in completions:

        def matches(text: str, completion: Completion = completion) -> bool:
            is_whole = completion.outcome == "completed"
            return completion.text == text if is_whole else text.startswith(completion.text)

        if not matches(completion.prompt.expected_text):
            difference_count += 1
            body = {**create_body(completion.prompt), "cache_salt": secrets.token_hex(8)}
            reference = fetch_json(engine_url + "/v1/completions", body, timeout_s=120)
            completion.is_wrong = not matches(reference["choices"][0]["text"])
    return difference_count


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
