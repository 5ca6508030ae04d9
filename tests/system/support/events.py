"""Reads the event files of running nodes. docs/events.md defines the fields."""

import json
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from support.waiting import DEFAULT_TIMEOUT_S, wait_until

Event = dict[str, Any]
# A node's writer thread appends an event this soon after it happened, unless it lacks CPU time.
WRITE_DELAY_S = 0.011
# Bounds that delay on busy CPUs.
WRITE_TIMEOUT_S = 1.0


class EventLog:
    """The events of every `*.jsonl` file in `directory`, read incrementally."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._offsets: dict[Path, int] = defaultdict(int)
        self._events_by_name: dict[str, list[Event]] = defaultdict(list)

    def find(self, name: str, after_ms: float = 0, **fields: object) -> list[Event]:
        """Returns the events named `name` since `after_ms` that have `fields`, oldest first."""
        time.sleep(WRITE_DELAY_S)
        return self._read_matches(name, after_ms, **fields)

    def wait_for(
        self, name: str, after_ms: float = 0, timeout_s: float = DEFAULT_TIMEOUT_S, **fields: Any
    ) -> Event:
        """Waits until `find` has a match, and returns the oldest."""
        return wait_until(
            lambda: self._read_matches(name, after_ms, **fields),
            f"event {name} {fields}",
            timeout_s,
        )[0]

    def wait_for_count(
        self, event_count: int, name: str, after_ms: float = 0, **fields: object
    ) -> list[Event]:
        """Like `find`, once `event_count` matches that have already happened are written."""

        def find_matches() -> list[Event] | None:
            matches = self.find(name, after_ms, **fields)
            return matches if len(matches) >= event_count else None

        return wait_until(find_matches, f"{event_count} of event {name} {fields}", WRITE_TIMEOUT_S)

    def find_open_transfers(self, time_ms: float, **fields: Any) -> list[Event]:
        """Returns the `transfer_start` events of the loads that were in flight at `time_ms`."""
        starts = self.find("transfer_start", **fields)
        ends = self._read_matches("transfer_end") + self._read_matches("abandon")
        ended = {get_attempt_key(end) for end in ends if end["time_ms"] <= time_ms}
        return [
            start
            for start in starts
            if start["time_ms"] <= time_ms and get_attempt_key(start) not in ended
        ]

    def _read_matches(self, name: str, after_ms: float = 0, **fields: object) -> list[Event]:
        self._read_new_lines()
        matches = (
            event
            for event in self._events_by_name[name]
            if event["time_ms"] >= after_ms and fields.items() <= event.items()
        )
        return sorted(matches, key=lambda event: event["time_ms"])

    def _read_new_lines(self) -> None:
        for path in self._directory.glob("*.jsonl"):
            with path.open("rb") as file:
                file.seek(self._offsets[path])
                complete_lines, separator, _ = file.read().rpartition(b"\n")
            self._offsets[path] += len(complete_lines) + len(separator)
            for line in complete_lines.splitlines():
                event = json.loads(line)
                self._events_by_name[event["event"]].append(event)


def get_attempt_key(event: Event) -> tuple[str, int]:
    return event["request_id"], event["attempt"]
