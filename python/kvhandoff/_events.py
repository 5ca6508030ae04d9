"""Delivers a node's events to the `kvhandoff` logger and to the caller."""

import logging
import os
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

from kvhandoff import _native
from kvhandoff._dispatch_thread import DispatchThread

Event = dict[str, Any]
EventHandler = Callable[[Event], object]

_logger = logging.getLogger("kvhandoff")

_LOG_LEVELS = {
    **dict.fromkeys(["mismatch", "registration_error", "task_failed"], logging.ERROR),
    **dict.fromkeys(
        [
            "abandon",
            "connect_failed",
            "connection_rejected",
            "engine_stall",
            "fast_path_degraded",
            "lookup_failed",
            "rdma_failover",
            "suspect",
            "verdict",
        ],
        logging.WARNING,
    ),
}
_ROUTINE_EVENTS = {"offer", "release", "transfer_start", "transfer_end"}
# How long closing a node waits for its handlers, in seconds.
_STOP_TIMEOUT = 2.0


@dataclass(frozen=True)
class Metrics:
    """Totals since the node started, by an event's name and its reason or verdict.

    The second part of a key is "" for an event that has neither, as in ("transfer_end", "").
    """

    event_counts: dict[tuple[str, str], int]
    byte_counts: dict[tuple[str, str], int]


def wait_for_eventfd(descriptor: int) -> None:
    # Unlike os.eventfd_read, os.read retries when a signal interrupts it.
    os.read(descriptor, 8)


def _log_event(event: Event) -> None:
    name = event["event"]
    level = _LOG_LEVELS.get(name, logging.INFO)
    if name in _ROUTINE_EVENTS or event.get("reason") == "cancelled":
        return
    if _logger.isEnabledFor(level):
        # The values are quoted because a request id or a peer's text may hold line breaks.
        fields = [f"{key}={value!r}" for key, value in event.items() if key != "event"]
        _logger.log(level, "%s %s", name, " ".join(fields))


class EventDispatcher:
    """Runs the caller's handlers on a thread of their own.

    A slow handler therefore delays no completion, and a handler may call its node.
    """

    def __init__(
        self,
        on_event: EventHandler | None,
        fleet_handlers: Mapping[str, Callable[..., object] | None] | None = None,
    ) -> None:
        self.queue = _native.EventQueue(on_event is not None)
        self._on_event = on_event
        self._fleet_handlers = fleet_handlers or {}
        self._is_stopping = False
        self._thread = DispatchThread("kvhandoff-events", self._run)

    def start(self) -> None:
        self._thread.start()

    def stop(self) -> None:
        """Waits up to `_STOP_TIMEOUT` for the queued events, unless a handler is the caller."""
        self._is_stopping = True
        self.queue.wake_reader()
        self._thread.wait_until_finished(_STOP_TIMEOUT)

    def get_metrics(self) -> Metrics:
        rows = self.queue.get_metrics()
        return Metrics(
            event_counts={(name, label): count for name, label, count, _ in rows},
            byte_counts={(name, label): size for name, label, _, size in rows if size},
        )

    def _run(self) -> None:
        is_last_batch = False
        while not is_last_batch:
            wait_for_eventfd(self.queue.get_descriptor())
            is_last_batch = self._is_stopping
            for item in self.queue.pop_all():
                try:
                    self._deliver_item(item)
                except BaseException:  # SystemExit would end only this thread.
                    _logger.exception("a handler failed")
        self.queue.close_descriptor()

    def _deliver_item(self, item: Event | tuple[str, tuple[Any, ...]]) -> None:
        if isinstance(item, dict):
            _log_event(item)
            if self._on_event is not None:
                self._on_event(item)
        elif handler := self._fleet_handlers.get(item[0]):
            handler(*item[1])
