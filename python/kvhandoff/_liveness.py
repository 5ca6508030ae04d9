"""Trackers, and a router's view of their verdicts."""

from collections.abc import Callable, Sequence

from kvhandoff import _native
from kvhandoff._events import EventDispatcher, EventHandler
from kvhandoff._node import Node, set_options


class FleetWatcher(Node[_native.FleetWatcher]):
    """A router's view of the verdicts of `trackers`, which lists every tracker of the fleet once.

    With a `fingerprint`, pods that have another one are "incompatible". The handlers are those of
    `FleetCallbacks` in kvhandoff/fleet_watcher.h: `on_pod(status)`, `on_backlogs(pod, seconds)` and
    `on_consumer(name, service_address, is_listed)`. They run on the thread that runs `on_event`.
    """

    def __init__(
        self,
        trackers: Sequence[str],
        *,
        secret: str | bytes | None = None,
        fingerprint: str | None = None,
        on_pod: Callable[[_native.PodStatus], object] | None = None,
        on_backlogs: Callable[[str, list[float]], object] | None = None,
        on_consumer: Callable[[str, str, bool], object] | None = None,
        on_event: EventHandler | None = None,
    ) -> None:
        handlers = {"on_pod": on_pod, "on_backlogs": on_backlogs, "on_consumer": on_consumer}
        events = EventDispatcher(on_event, handlers)
        options = set_options(
            _native.FleetWatcherOptions(),
            trackers=trackers,
            secret=secret,
            fingerprint=fingerprint,
            is_router=True,
            event_queue=events.queue,
        )
        runtime = _native.Runtime("tcp", (), events.queue)
        super().__init__(_native.FleetWatcher(runtime, options), events)
        self._subscription = (
            self._get_native().subscribe(events.queue) if any(handlers.values()) else None
        )

    def get_pods(self) -> list[_native.PodStatus]:
        with self._lock:
            return self._get_native().get_pods()

    def has_quorum(self) -> bool:
        """Returns whether a majority of the trackers answered recently."""
        with self._lock:
            return self._get_native().has_quorum()

    def _shut_down(self) -> None:
        self._subscription = None
        super()._shut_down()


class Tracker(Node[_native.Tracker]):
    """One voter on the liveness of pods, as `kvhandoff tracker` runs it.

    The arguments are those of `TrackerOptions` in kvhandoff/tracker.h, and None keeps its default.
    It probes over TCP, so it needs no RDMA device.
    """

    def __init__(
        self,
        listen_address: str = "127.0.0.1:0",
        *,
        trackers: Sequence[str] = (),
        secret: str | bytes | None = None,
        failure_scope: _native.FailureScope | None = None,
        heartbeat_timeout: float | None = None,
        group: int | None = None,
        on_event: EventHandler | None = None,
    ) -> None:
        events = EventDispatcher(on_event)
        options = set_options(
            _native.TrackerOptions(),
            listen_address=listen_address,
            trackers=trackers,
            secret=secret,
            failure_scope=failure_scope,
            heartbeat_timeout=heartbeat_timeout,
            group=group,
            event_queue=events.queue,
        )
        runtime = _native.Runtime("tcp", (), events.queue)
        super().__init__(_native.Tracker(runtime, options), events)
        self.address = self._get_native().get_address()
