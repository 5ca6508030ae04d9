"""Trackers, and a router's view of their verdicts."""

from collections.abc import Sequence

from kvhandoff import _native
from kvhandoff._node import Node, Transport, set_options


def create_native_watcher(
    runtime: _native.Runtime, trackers: Sequence[str], secret: str | bytes | None
) -> _native.FleetWatcher:
    options = set_options(_native.FleetWatcherOptions(), trackers=trackers, secret=secret)
    return _native.FleetWatcher(runtime, options)


class FleetWatcher(Node[_native.FleetWatcher]):
    """Follows the verdicts of `trackers`, which lists every tracker of the fleet once."""

    def __init__(self, trackers: Sequence[str], *, secret: str | bytes | None = None) -> None:
        super().__init__(create_native_watcher(_native.Runtime("tcp"), trackers, secret))

    def get_pods(self) -> list[_native.PodStatus]:
        with self._lock:
            return self._get_native().get_pods()

    def has_quorum(self) -> bool:
        """Returns whether a majority of the trackers answered recently."""
        with self._lock:
            return self._get_native().has_quorum()


class Tracker(Node[_native.Tracker]):
    """One voter on the liveness of pods, as `kvhandoff tracker` runs it.

    The arguments are those of `TrackerOptions` in kvhandoff/tracker.h, and None keeps its default.
    `transport` is the one that the sources use, because the tracker probes their data ports.
    """

    def __init__(
        self,
        listen_address: str = "127.0.0.1:0",
        *,
        trackers: Sequence[str] = (),
        secret: str | bytes | None = None,
        failure_scope: _native.FailureScope | None = None,
        heartbeat_timeout: float | None = None,
        transport: Transport = "tcp",
    ) -> None:
        options = set_options(
            _native.TrackerOptions(),
            listen_address=listen_address,
            trackers=trackers,
            secret=secret,
            failure_scope=failure_scope,
            heartbeat_timeout=heartbeat_timeout,
        )
        super().__init__(_native.Tracker(_native.Runtime(transport), options))
        self.address = self._get_native().get_address()
