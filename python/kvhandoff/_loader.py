"""The decode side of a handoff."""

import asyncio
from collections.abc import Generator, Sequence
from typing import Any, Self

from kvhandoff import _native
from kvhandoff._completion import Dispatcher, Operation
from kvhandoff._liveness import create_native_watcher
from kvhandoff._node import Node, Transport, set_options


class FallbackError(Exception):
    """The load was abandoned: use none of its blocks, and compute the state locally.

    `reason` names a `FallbackReason` of kvhandoff/loader.h, such as "pod_dead" or "stalled".
    """

    def __init__(self, reason: str) -> None:
        super().__init__(reason)
        self.reason = reason


class Load(Operation[None]):
    """A transfer into the caller's memory, as `Loader.start_load` returns it.

    It is done when no I/O targets the destination any more. Waiting for it raises FallbackError
    unless every block arrived and was verified. It is cancelled when it exits as a context manager,
    and when a task that awaits it is cancelled.
    """

    _load_id: int

    def __init__(self, loader: "Loader", destination: _native.Blocks) -> None:
        super().__init__(destination)
        self._loader = loader

    def cancel(self) -> None:
        """Abandons the load unless it has ended. The destination may be reused on return."""
        if not self.is_done():
            self._loader._cancel_load(self._load_id)
            self._outcome.result()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.cancel()

    def __await__(self) -> Generator[Any, None, None]:
        try:
            yield from super().__await__()
        except asyncio.CancelledError:
            self.cancel()
            raise

    def _convert_outcome(self, outcome: str) -> None:
        if outcome != "loaded":
            raise FallbackError(outcome)


class Loader(Node[_native.Loader]):
    """Loads tickets into the caller's memory.

    The arguments are those of `LoaderOptions` in kvhandoff/loader.h, and None keeps its default.
    Timeouts are in seconds. Without `trackers`, the loader works from its own evidence. With
    `receive_thread_count`, that many extra threads share the connections.
    """

    def __init__(
        self,
        *,
        trackers: Sequence[str] = (),
        secret: str | bytes | None = None,
        failure_scope: _native.FailureScope | None = None,
        silence_timeout: float | None = None,
        stall_timeout: float | None = None,
        receive_thread_count: int = 0,
        transport: Transport = "tcp",
    ) -> None:
        runtime = _native.Runtime(transport)
        receive_runtimes = [_native.Runtime(transport) for _ in range(receive_thread_count)]
        watcher = create_native_watcher(runtime, trackers, secret) if trackers else None
        options = set_options(
            _native.LoaderOptions(),
            fleet_watcher=watcher,
            secret=secret,
            failure_scope=failure_scope,
            silence_timeout=silence_timeout,
            stall_timeout=stall_timeout,
            receive_runtimes=receive_runtimes,
        )
        super().__init__(_native.Loader(runtime, options, (watcher, receive_runtimes)))
        self._dispatcher = Dispatcher()

    def start_load(
        self,
        ticket: _native.Ticket,
        destination: _native.Blocks,
        *,
        timeout: float | None = None,
        recompute_time: float | None = None,
    ) -> Load:
        """Starts to fill `destination`, which has the ticket's `block_bytes` and `total_bytes`.

        `timeout` bounds the whole load (default 30 s). With `recompute_time`, the time that local
        prefill would take, a slower transfer is abandoned.
        """
        options = set_options(_native.LoadOptions(), timeout=timeout, recompute_time=recompute_time)
        load = Load(self, destination)
        with self._lock:
            load._load_id = self._dispatcher.start_operation(
                load,
                lambda queue, operation_id: self._get_native().start_load(
                    ticket, destination, options, queue, operation_id
                ),
            )
        return load

    def check_domain(self, host: str, pod: str) -> str | None:
        """Returns the reason why a load from `pod` would be refused now, or None."""
        with self._lock:
            return self._get_native().check_domain(_native.FailureDomain(host, pod))

    def _cancel_load(self, load_id: int) -> None:
        with self._lock:
            if self._native is not None:
                self._get_native().cancel_load(load_id)

    def _shut_down(self) -> None:
        super()._shut_down()
        self._dispatcher.stop()
