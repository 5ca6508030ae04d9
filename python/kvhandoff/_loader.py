"""The decode side of a handoff."""

from collections.abc import Coroutine, Generator, Iterable, Sequence
from types import TracebackType
from typing import Any, NoReturn, cast

from kvhandoff import _native
from kvhandoff._completion import Dispatcher, Operation
from kvhandoff._events import EventDispatcher, EventHandler
from kvhandoff._native import cancel_load_on_exception
from kvhandoff._node import TransferNode, Transport, set_options


class FallbackError(Exception):
    """The load was abandoned: use none of its blocks, and compute the state locally.

    `reason` names a `FallbackReason` of kvhandoff/loader.h, such as "pod_dead" or "stalled".
    `detail` explains it for a log, and may be empty.
    """

    def __init__(self, reason: str, detail: str = "") -> None:
        super().__init__(reason)
        self.detail = detail
        self.reason = reason


class Load(Operation[None], Coroutine[Any, None, None]):
    """A transfer into the caller's memory, as `Loader.start_load` returns it.

    It is done when no I/O targets the destination any more. Waiting for it raises FallbackError
    unless every block arrived and was verified. It is cancelled when it exits as a context manager,
    when an exception such as a task's cancellation interrupts a wait for it, and when it is
    garbage-collected.

    `wait(timeout)` raises TimeoutError after `timeout` seconds, and the load continues. `cancel()`
    abandons the load unless it has ended, and the destination may be reused on return.
    """

    def __init__(self, loader: "Loader", destination: _native.Blocks) -> None:
        super().__init__(loader._dispatcher, destination)
        self._loader = loader
        self._handle = _native.LoadHandle(self._completion)

    @cancel_load_on_exception
    def cancel(self) -> None:
        self._handle.cancel_load()
        if not self.is_done():
            raise RuntimeError("Loader was created before fork()")

    def get_progress(self) -> _native.LoadProgress | None:
        """Returns how far the load is, or None if it has ended."""
        return self._loader._get_progress(self._handle.get_load_id())

    @cancel_load_on_exception
    def wait(self, timeout: float | None = None) -> TimeoutError | None:
        if not self._wait_until_done(timeout):
            return TimeoutError(f"the load is not done after timeout={timeout} seconds")
        self._get_result()
        return None

    @cancel_load_on_exception
    def __enter__(self) -> "Load":
        return self

    @cancel_load_on_exception
    def __exit__(self, *exception_info: object) -> None:
        self.cancel()

    # A load is its own iterator, because an exception at a generator's entry would not cancel it.

    @cancel_load_on_exception
    def __await__(self) -> Generator[Any, None, None]:
        return cast(Generator[Any, None, None], self)

    __iter__ = __await__

    @cancel_load_on_exception
    def __next__(self) -> Any:
        if self.is_done():
            self._get_result()
            raise StopIteration
        return next(self._create_future().__await__())

    # With the next three methods, asyncio runs a load as a task's coroutine. It would otherwise
    # wrap the load in one, which never enters `__await__` if it is cancelled before its first step.
    # They keep no state, so several tasks can wait for one load.

    @cancel_load_on_exception
    def send(self, value: None) -> Any:
        return next(self)

    @cancel_load_on_exception
    def throw(
        self,
        exception: type[BaseException] | BaseException,
        value: object = None,
        traceback: TracebackType | None = None,
        /,
    ) -> NoReturn:
        self.cancel()
        raise value if isinstance(value, BaseException) else exception

    @cancel_load_on_exception
    def close(self) -> None:
        self.cancel()

    def _abandon(self) -> None:
        self._handle.cancel_load()

    def _convert_outcome(self, outcome: str, detail: str) -> None:
        if outcome != "loaded":
            raise FallbackError(outcome, detail)


class Loader(TransferNode[_native.Loader]):
    """Loads tickets into the caller's memory.

    The arguments are those of `LoaderOptions` in kvhandoff/loader.h, and None keeps its default.
    Timeouts are in seconds. Without `trackers`, the loader works from its own evidence. With
    `receive_thread_count`, that many extra threads share the connections. `advertisement` is the
    name and the service address under which routers learn of this process through the trackers.
    With `watches_decode_pods`, it also gets leases on sources that have `is_decode_pod`.
    """

    def __init__(
        self,
        *,
        trackers: Sequence[str] = (),
        secret: str | bytes | None = None,
        fingerprint: str | None = None,
        advertisement: tuple[str, str] | None = None,
        watches_decode_pods: bool = False,
        failure_scope: _native.FailureScope | None = None,
        silence_timeout: float | None = None,
        stall_timeout: float | None = None,
        receive_thread_count: int = 0,
        transport: Transport = "tcp",
        rdma: _native.RdmaOptions | None = None,
        cpu_affinity: Iterable[int] = (),
        on_event: EventHandler | None = None,
    ) -> None:
        if advertisement is not None and not trackers:
            raise ValueError("advertisement requires trackers")
        events = EventDispatcher(on_event)
        cpus = list(cpu_affinity)
        runtime, *receive_runtimes = (
            _native.Runtime(transport, cpus, events.queue, rdma or _native.RdmaOptions())
            for _ in range(1 + max(receive_thread_count, 0))
        )
        watcher_options = set_options(
            _native.FleetWatcherOptions(),
            trackers=trackers,
            secret=secret,
            fingerprint=fingerprint,
            advertisement=advertisement,
            watches_decode_pods=watches_decode_pods,
            event_queue=events.queue,
        )
        watcher = _native.FleetWatcher(runtime, watcher_options) if trackers else None
        options = set_options(
            _native.LoaderOptions(),
            fleet_watcher=watcher,
            secret=secret,
            fingerprint=fingerprint,
            event_queue=events.queue,
            failure_scope=failure_scope,
            silence_timeout=silence_timeout,
            stall_timeout=stall_timeout,
            receive_runtimes=receive_runtimes,
        )
        native = _native.Loader(runtime, options, (watcher, receive_runtimes))
        self._watcher = watcher
        self._dispatcher = Dispatcher(native)
        super().__init__(native, events, receive_runtimes or [runtime])

    def start_load(
        self,
        ticket: _native.Ticket,
        destination: _native.Blocks,
        *,
        timeout: float | None = None,
        recompute_time: float | None = None,
        first_block_index: int = 0,
        content_digest: str | bytes | None = None,
    ) -> Load:
        """Starts to fill `destination`, which has the ticket's `block_bytes` and `total_bytes`.

        `timeout` bounds the whole load (default 30 s). With `recompute_time`, the time that local
        prefill would take, a slower transfer is abandoned. With `first_block_index`, `destination`
        holds only the blocks from that one on. With `content_digest`, the load falls back unless
        the offer has the same one.
        """
        options = set_options(
            _native.LoadOptions(),
            timeout=timeout,
            recompute_time=recompute_time,
            first_block_index=first_block_index,
            content_digest=content_digest,
        )
        load = Load(self, destination)
        try:
            with self._lock:
                self._dispatcher.register_operation(load)
                load._handle.start_load(self._get_native(), ticket, destination, options)
            return load
        except BaseException:  # A signal handler can raise after the load has started.
            self._dispatcher.abort_operation(load)
            raise

    def check_domain(self, host: str, pod: str) -> str | None:
        """Returns the reason why a load from `pod` would be refused now, or None."""
        with self._lock:
            return self._get_native().check_domain(_native.FailureDomain(host, pod))

    def check_ticket(self, ticket: _native.Ticket) -> str | None:
        """Like `check_domain`, and also checks the ticket's fingerprint and incarnation."""
        with self._lock:
            return self._get_native().check_ticket(ticket)

    def hold_offer(self, ticket: _native.Ticket) -> _native.OfferHold:
        """Keeps the offer while the caller cannot load it yet, for as long as the result is open.

        The source cancels it `consumer_timeout` after this process is lost or the hold is closed,
        unless a load has started. `start_load` and `release_offer` also end the hold.
        """
        with self._lock:
            return self._get_native().hold_offer(ticket)

    def release_offer(self, ticket: _native.Ticket) -> None:
        """Tells the source that nobody will load `ticket`, without waiting for an answer."""
        with self._lock:
            self._get_native().release_offer(ticket)

    def report_failure(
        self, host: str, pod: str, data_address: str, reason: str = "silent"
    ) -> None:
        """Adds the caller's own evidence: no load starts from `pod` until a probe passes.

        `reason` is "connection_failed", "silent" or "stalled".
        """
        with self._lock:
            domain = _native.FailureDomain(host, pod)
            self._get_native().report_failure(domain, data_address, reason)

    def set_advertised(self, is_advertised: bool) -> None:
        """Withdraws the `advertisement`, as for a stalled engine, or restores it."""
        with self._lock:
            self._get_native()
            if self._watcher is not None:
                self._watcher.set_advertised(is_advertised)

    def get_registration_error(self) -> str:
        """Returns why the trackers say that this process can get no work, or ""."""
        with self._lock:
            self._get_native()
            return "" if self._watcher is None else self._watcher.get_registration_error()

    def _get_progress(self, load_id: int) -> _native.LoadProgress | None:
        with self._lock:
            return None if self._is_closed else self._get_native().get_progress(load_id)

    def _end_operations(self) -> None:
        for load in self._dispatcher.get_operations():
            load._abandon()

    def list_peer_transports(self) -> list[_native.PeerTransport]:
        """Returns the transport of each connected source. It is empty with the transport "tcp"."""
        with self._lock:
            self._get_native()
            return _native.list_peer_transports(self._runtimes)

    def _shut_down(self) -> None:
        super()._shut_down()
        self._watcher = None

    def _join_threads(self) -> None:
        self._dispatcher.join_thread()
        super()._join_threads()
