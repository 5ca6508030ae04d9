"""One process's metric samples and event file."""

import collections
import contextlib
import itertools
import json
import logging
import os
import queue
import threading
import time
from pathlib import Path
from typing import Any

from kvhandoff.vllm._event_file import EventFile
from kvhandoff.vllm._messages import AttemptId

logger = logging.getLogger("vllm.kvhandoff")

MAX_QUEUED_EVENTS = 65_536
CLOSE_TIMEOUT = 1.0

# The name of a metric of _metrics.py, the values of its labels, and the observed value.
Sample = tuple[str, list[str], float]


def encode_event(event: dict[str, Any]) -> bytes:
    return f"{json.dumps(event)}\n".encode()


class Telemetry:
    """Thread-safe. No method waits for the file: events that it cannot take are dropped."""

    def __init__(self, node: str, event_file: Path | None) -> None:
        self._node = node
        self._samples: collections.deque[Sample] = collections.deque(maxlen=MAX_QUEUED_EVENTS)
        self._events: queue.Queue[dict[str, Any] | None] = queue.Queue(MAX_QUEUED_EVENTS)
        self._writer: threading.Thread | None = None
        if event_file is None:
            return
        start_event = {
            "time_ms": time.monotonic() * 1000,
            "event": "node_start",
            "pid": os.getpid(),
            "clock_id": Path("/proc/sys/kernel/random/boot_id").read_text().strip(),
            "wall_time_ms": time.time() * 1000,
            "node": node,
        }
        self.add_sample("events", "node_start", "")
        file = EventFile(event_file, encode_event(start_event))
        self._writer = threading.Thread(target=self._write_events, args=[file], daemon=True)
        self._writer.start()

    def add_sample(self, name: str, *label_values: str, value: float = 1) -> None:
        self._samples.append((name, list(label_values), value))

    def take_samples(self) -> list[Sample]:
        return [self._samples.popleft() for _ in range(len(self._samples))]

    def record_event(self, name: str, attempt_id: AttemptId | None = None, **fields: Any) -> None:
        fields |= attempt_id._asdict() if attempt_id else {}
        self.handle_event({"time_ms": time.monotonic() * 1000, "event": name, **fields})

    def handle_event(self, event: dict[str, Any]) -> None:
        """Takes an event in the format of docs/events.md, without its `node`."""
        self.add_sample("events", event["event"], event.get("reason", ""))
        if event["event"] in ("rdma_connect", "rdma_failover"):
            self.add_sample(
                "peer_uses_rdma", event["peer"], value=int(event["event"] == "rdma_connect")
            )
        if self._writer is not None:
            with contextlib.suppress(queue.Full):
                self._events.put_nowait(event | {"node": self._node})

    def close(self) -> None:
        if self._writer is not None:
            with contextlib.suppress(queue.Full):
                self._events.put_nowait(None)
            self._writer.join(CLOSE_TIMEOUT)

    def _write_events(self, file: EventFile) -> None:
        has_failed = False
        # The empty line writes `node_start` of a process that has no other event yet.
        for line in itertools.chain([b""], map(encode_event, iter(self._events.get, None))):
            try:
                file.write_line(line)
            except OSError as error:
                if not has_failed:
                    logger.warning("Cannot write event_file: %s", error)
                has_failed = True
        file.close()
