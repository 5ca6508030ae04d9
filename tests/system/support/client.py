"""A streaming HTTP client that records what it receives, and open-loop traffic made from it."""

import contextlib
import http.client
import itertools
import json
import random
import socket
import threading
import urllib.parse
from collections.abc import Callable, Mapping
from typing import Any

from support.fake_model import VOCABULARY_SIZE
from support.waiting import get_time_ms, wait_until

SOCKET_TIMEOUT_S = 120
DEADLINE_ERROR_MESSAGE = "no output arrived by the deadline"

_prompt_seeds = itertools.count()


def create_prompt(token_count: int) -> list[int]:
    """Returns token ids that differ for each call, so that no two requests share a block."""
    return random.Random(next(_prompt_seeds)).choices(range(VOCABULARY_SIZE), k=token_count)


def open_connection(url: str) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=SOCKET_TIMEOUT_S)


def fetch_text(url: str) -> tuple[int, str]:
    """Returns the status and body of a GET request."""
    with contextlib.closing(open_connection(url)) as connection:
        connection.request("GET", urllib.parse.urlsplit(url).path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def parse_token_index(event_id: str) -> int:
    return int(event_id.partition("-")[0])


class Completion:
    """One streaming POST to /v1/completions. A thread fills in the attributes as data arrives.

    The request is incomplete until `send_last_byte`, so that a test can release many at once.
    """

    def __init__(self, gateway_url: str, body: dict[str, Any], headers: Mapping[str, str]) -> None:
        self.body = body
        self.request_id = headers["X-Request-Id"]
        last_event_id = headers.get("Last-Event-ID")
        self.first_token_index = (
            0 if last_event_id is None else parse_token_index(last_event_id) + 1
        )
        self.status: int | None = None
        self.headers = http.client.HTTPMessage()
        self.text = ""
        self.token_ids: list[int] = []
        self.last_event_id: str | None = None
        # The token index in the SSE `id`, and the arrival time, of each event that carried text.
        self.event_ids: list[int] = []
        self.event_times_ms: list[float] = []
        # The OpenAI error object, or the exception that broke the connection.
        self.error: Any = None
        self.is_complete = False
        self.is_cancelled = False
        self.sent_ms = get_time_ms()
        self.end_ms = float("inf")
        self._connection = open_connection(gateway_url)
        data = json.dumps(body).encode()
        content_headers = {"Content-Type": "application/json", "Content-Length": str(len(data))}
        self._connection.request(
            "POST", "/v1/completions", data[:-1], {**content_headers, **headers}
        )
        self._last_byte = data[-1:]
        self._socket = self._connection.sock
        self._thread = threading.Thread(target=self._receive_response, daemon=True)
        self._thread.start()

    def __repr__(self) -> str:
        return (
            f"Completion({self.request_id}, status={self.status}, path={self.path}, "
            f"pod={self.pod}, event_count={len(self.event_ids)}, error={self.error!r})"
        )

    @property
    def path(self) -> str | None:
        return self.headers.get("X-KV-Path")

    @property
    def pod(self) -> str | None:
        return self.headers.get("X-KV-Pod")

    @property
    def has_deadline_error(self) -> bool:
        return isinstance(self.error, dict) and self.error["message"] == DEADLINE_ERROR_MESSAGE

    def send_last_byte(self) -> None:
        self.sent_ms = get_time_ms()
        # The gateway may already have refused the request, which the receiving thread records.
        with contextlib.suppress(OSError):
            self._socket.sendall(self._last_byte)

    def get_max_token_gap_ms(self) -> float:
        return max(later - earlier for earlier, later in itertools.pairwise(self.event_times_ms))

    def wait_for_end(self) -> "Completion":
        self._thread.join()
        return self

    def wait_for_tokens(self, token_count: int) -> None:
        wait_until(
            lambda: self.event_ids and self.event_ids[-1] + 1 >= token_count,
            f"{token_count} tokens of {self.request_id}",
        )

    def cancel(self) -> None:
        """Disconnects, unless the response has ended."""
        self.is_cancelled = True
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def _receive_response(self) -> None:
        try:
            with contextlib.closing(self._connection), self._connection.getresponse() as response:
                self.status, self.headers = response.status, response.headers
                if response.status == http.HTTPStatus.OK:
                    self._receive_events(response)
                else:
                    self.error = json.load(response)["error"]
        except (OSError, http.client.HTTPException) as error:
            self.error = error
        self.end_ms = get_time_ms()

    def _receive_events(self, response: http.client.HTTPResponse) -> None:
        fields: dict[str, str] = {}
        for line in response:
            if line.strip():
                name, _, value = line.decode().partition(":")
                fields[name] = value.strip()
            elif "data" in fields:
                self._record_event(fields)
                fields = {}

    def _record_event(self, fields: Mapping[str, str]) -> None:
        if fields["data"] == "[DONE]":
            self.is_complete = self.error is None
            return
        chunk = json.loads(fields["data"])
        if "error" in chunk:
            self.error = chunk["error"]
        elif text := "".join(choice["text"] for choice in chunk["choices"]):
            self.text += text
            for key in ("prompt_token_ids", "token_ids"):
                self.token_ids += chunk["choices"][0].get(key, [])
            self.event_times_ms.append(get_time_ms())
            self.last_event_id = fields["id"]
            self.event_ids.append(parse_token_index(fields["id"]))


class Traffic:
    """Calls `start_completion` at a fixed rate for the duration of a `with` block.

    Leaving the block waits for every response.
    """

    def __init__(self, start_completion: Callable[[], Completion], rate_per_s: float) -> None:
        self.completions: list[Completion] = []
        self._start_completion = start_completion
        self._interval_s = 1 / rate_per_s
        self._stop_event = threading.Event()
        self._error: OSError | None = None
        self._thread = threading.Thread(target=self._send_requests, daemon=True)

    def __enter__(self) -> "Traffic":
        self._thread.start()
        return self

    def __exit__(self, exception_type: type | None, *_: object) -> None:
        self._stop_event.set()
        self._thread.join()
        if exception_type is None:
            assert self._error is None, "the gateway did not accept a request"
            for completion in self.completions:
                completion.wait_for_end()

    def _send_requests(self) -> None:
        try:
            while not self._stop_event.wait(self._interval_s):
                self.completions.append(self._start_completion())
        except OSError as error:
            self._error = error
