"""Reads the event files of running nodes. docs/events.md defines the fields."""

import contextlib
import json
import os
import signal
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from support.event_counts import fetch_event_counts
from support.processes import get_process_state, is_process_active
from support.waiting import DEFAULT_TIMEOUT_S, get_time_ms, wait_until

Event = dict[str, Any]
# How long a node may take to handle a message that is already in flight.
DUE_TIMEOUT_S = 1.0


class EventLog:
    """The events of every `*.jsonl` file in `directory`, read incrementally by any thread.

    A node's writer thread appends an event some time after it happened. `get_admin_urls` maps the
    pid of each node to the URL at which `flush` asks how many events to wait for.
    """

    def __init__(self, directory: Path, get_admin_urls: Callable[[], Mapping[int, str]]) -> None:
        self._directory = directory
        self._get_admin_urls = get_admin_urls
        self._read_lock = threading.Lock()
        self._offsets: dict[Path, int] = defaultdict(int)
        self._writer_pids: dict[Path, int] = {}
        self._counts_by_pid: Counter[int] = Counter()
        self._events_by_name: dict[str, list[Event]] = defaultdict(list)
        self._deferred_assertions: list[Callable[[], None]] = []

    def flush(self, admin_urls: Mapping[int, str] | None = None) -> None:
        """Waits until each node, or each of `admin_urls`, has written every event so far.

        A paused node writes its last events after SIGCONT, and SIGKILL discards them.
        """
        counts = fetch_event_counts(self._get_admin_urls() if admin_urls is None else admin_urls)

        def is_written() -> bool:
            # The state precedes the read, because a node writes its last events as it exits.
            pids = list(filter(is_process_active, counts))
            self._read_new_lines()
            return all(self._counts_by_pid[pid] >= counts[pid] for pid in pids)

        wait_until(is_written, f"the event counts {counts}, by pid, in the event files")

    def find(self, name: str, after_ms: float = 0, **fields: object) -> list[Event]:
        """Like `find_written`, after a `flush`."""
        self.flush()
        return self.find_written(name, after_ms, **fields)

    def find_written(self, name: str, after_ms: float = 0, **fields: object) -> list[Event]:
        """Returns the written events named `name` since `after_ms` with `fields`, oldest first."""
        self._read_new_lines()
        matches = (
            event
            for event in self._events_by_name[name]
            if event["time_ms"] >= after_ms and fields.items() <= event.items()
        )
        return sorted(matches, key=lambda event: event["time_ms"])

    def assert_absent(self, name: str, after_ms: float = 0, **fields: object) -> None:
        """No such event has happened. `check_paused_nodes` covers the nodes that are paused."""
        matches = self.find(name, after_ms, **fields)
        assert not matches, f"unexpected event: {matches[0]}"
        end_ms = get_time_ms()
        paused_pids = self._get_paused_pids()
        starts = self.find_written("node_start")
        paused_nodes = {start["node"] for start in starts if start["pid"] in paused_pids}

        def assert_absent_on_paused_nodes() -> None:
            for event in self.find_written(name, after_ms, **fields):
                is_match = event["node"] in paused_nodes and event["time_ms"] <= end_ms
                assert not is_match, f"unexpected event of a paused node: {event}"

        if paused_nodes:
            self._deferred_assertions.append(assert_absent_on_paused_nodes)

    def check_paused_nodes(self) -> None:
        """At the end of a test, resumes the paused nodes and completes each `assert_absent`."""
        if not self._deferred_assertions:
            return
        for pid in self._get_paused_pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        self.flush()
        for run_assertion in self._deferred_assertions:
            run_assertion()

    def wait_for(
        self, name: str, after_ms: float = 0, timeout_s: float = DEFAULT_TIMEOUT_S, **fields: Any
    ) -> Event:
        """Waits until `find_written` has a match, and returns the oldest."""
        return wait_until(
            lambda: self.find_written(name, after_ms, **fields),
            f"event {name} {fields}",
            timeout_s,
        )[0]

    def wait_for_count(
        self, event_count: int, name: str, after_ms: float = 0, **fields: object
    ) -> list[Event]:
        """Like `find`, once it has `event_count` matches. The last is due when this is called."""

        def find_matches() -> list[Event] | None:
            matches = self.find(name, after_ms, **fields)
            return matches if len(matches) >= event_count else None

        return wait_until(find_matches, f"{event_count} of event {name} {fields}", DUE_TIMEOUT_S)

    def find_open_transfers(self, time_ms: float, **fields: Any) -> list[Event]:
        """Like `find_written_open_transfers`, after a `flush`."""
        self.flush()
        return self.find_written_open_transfers(time_ms, **fields)

    def find_written_open_transfers(self, time_ms: float, **fields: Any) -> list[Event]:
        """Returns the `transfer_start` events of the loads that were in flight at `time_ms`."""
        starts = self.find_written("transfer_start", **fields)
        ends = self.find_written("transfer_end") + self.find_written("abandon")
        ended = {get_attempt_key(end) for end in ends if end["time_ms"] <= time_ms}
        return [
            start
            for start in starts
            if start["time_ms"] <= time_ms and get_attempt_key(start) not in ended
        ]

    def _get_paused_pids(self) -> set[int]:
        return {pid for pid in self._get_admin_urls() if get_process_state(pid) == "T"}

    def _read_new_lines(self) -> None:
        with self._read_lock:
            for path in self._directory.glob("*.jsonl"):
                with path.open("rb") as file:
                    file.seek(self._offsets[path])
                    complete_lines, separator, _ = file.read().rpartition(b"\n")
                self._offsets[path] += len(complete_lines) + len(separator)
                for line in complete_lines.splitlines():
                    self._add_event(path, json.loads(line))

    def _add_event(self, path: Path, event: Event) -> None:
        self._events_by_name[event["event"]].append(event)
        if event["event"] == "node_start":
            self._writer_pids[path] = event["pid"]
        else:
            self._counts_by_pid[self._writer_pids[path]] += 1


def get_attempt_key(event: Event) -> tuple[str, int]:
    return event["request_id"], event["attempt"]
