"""The prefill side of a handoff."""

import socket
import threading
from collections.abc import Iterable, Sequence
from typing import Self

from kvhandoff import _native
from kvhandoff._completion import Dispatcher, Operation
from kvhandoff._events import EventDispatcher, EventHandler
from kvhandoff._node import TransferNode, Transport, set_options


class Offer(Operation[bool]):
    """One request's blocks, as `Source.create_offer` returns them.

    It is done when no consumer can read the blocks any more, and only then may they be reused. Its
    result is whether a consumer received every byte. Unless it is fully published, it is cancelled
    when it exits as a context manager and when it is garbage-collected.
    """

    ticket: _native.Ticket

    def __init__(self, source: "Source", blocks: _native.Blocks) -> None:
        super().__init__(source._dispatcher, blocks)
        self._source = source
        self._publish_lock = threading.RLock()
        self._handle = _native.OfferHandle(self._completion)

    def publish(self, byte_count: int | None = None) -> None:
        """Declares the first `byte_count` bytes final, by default all, and checksums the new ones.

        It implies `Source.report_progress`. After the first call, publish more bytes within each
        `stall_timeout` of the loader (1.7 s), or the load falls back. It publishes nothing once the
        offer is fully published or cancelled.
        """
        self._source.report_progress()
        with self._publish_lock:
            self._handle.publish_bytes(
                self.ticket.total_bytes if byte_count is None else byte_count
            )

    def is_cancelled(self) -> bool:
        """Returns whether nobody will read the rest, so that prefill can stop."""
        return self._completion.is_cancelled()

    def cancel(self) -> None:
        """Withdraws the offer, even if it is fully published. It becomes done later."""
        self._source._cancel_offer(self.ticket)
        self._abandon()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._abandon()

    def _abandon(self) -> None:
        self._handle.withdraw_if_incomplete()

    def _convert_outcome(self, outcome: str, detail: str) -> bool:
        return outcome == "delivered"


class Source(TransferNode[_native.Source]):
    """Serves one rank's offers and sends its heartbeats.

    The arguments are those of `SourceOptions` in kvhandoff/source.h, and None keeps its default.
    Addresses are "host:port", and timeouts are in seconds. `host` defaults to the host name.
    """

    def __init__(
        self,
        listen_address: str = "127.0.0.1:0",
        *,
        pod: str,
        host: str | None = None,
        rank: int | None = None,
        rank_count: int | None = None,
        trackers: Sequence[str] = (),
        secret: str | bytes | None = None,
        fingerprint: str | None = None,
        advertised_host: str | None = None,
        service_address: str | None = None,
        progress_timeout: float | None = None,
        offer_timeout: float | None = None,
        claim_timeout: float | None = None,
        consumer_timeout: float | None = None,
        window_bytes: int | None = None,
        is_decode_pod: bool = False,
        transport: Transport = "tcp",
        rdma: _native.RdmaOptions | None = None,
        cpu_affinity: Iterable[int] = (),
        on_event: EventHandler | None = None,
    ) -> None:
        events = EventDispatcher(on_event)
        options = set_options(
            _native.SourceOptions(),
            listen_address=listen_address,
            domain=_native.FailureDomain(host or socket.gethostname(), pod),
            rank=rank,
            rank_count=rank_count,
            trackers=trackers,
            secret=secret,
            advertised_host=advertised_host,
            service_address=service_address,
            fingerprint=fingerprint,
            event_queue=events.queue,
            progress_timeout=progress_timeout,
            offer_timeout=offer_timeout,
            claim_timeout=claim_timeout,
            consumer_timeout=consumer_timeout,
            window_bytes=window_bytes,
            is_decode_pod=is_decode_pod,
        )
        rdma = rdma or _native.RdmaOptions()
        runtime = _native.Runtime(transport, list(cpu_affinity), events.queue, rdma, rank or 0)
        native = _native.Source(runtime, options)
        self._dispatcher = Dispatcher(native)
        super().__init__(native, events, [runtime])
        self.endpoint = self._get_native().get_endpoint()
        self.address = self.endpoint.address

    def create_offer(
        self,
        request_id: str | _native.Ticket,
        blocks: _native.Blocks,
        *,
        attempt: int = 0,
        content_digest: str | bytes = b"",
    ) -> Offer:
        """Offers `blocks`. Their contents may be computed later: send the ticket at once.

        In place of `request_id`, it takes a ticket that any process made with `Ticket.create` from
        this source's `endpoint`. That ticket then supplies `attempt` and `content_digest`. A load
        of it waits at most `offer_timeout` for this call.
        """
        if isinstance(request_id, _native.Ticket) and (attempt or content_digest):
            raise ValueError("a ticket already has its attempt and content_digest")
        offer = Offer(self, blocks)
        try:
            with self._lock:
                self._dispatcher.register_operation(offer)
                if isinstance(request_id, _native.Ticket):
                    offer.ticket = offer._handle.create_offer_for_ticket(
                        self._get_native(), request_id, blocks
                    )
                else:
                    offer.ticket = offer._handle.create_offer(
                        self._get_native(), request_id, attempt, content_digest, blocks
                    )
                if self._is_closed:  # By a signal handler, during this call.
                    offer._abandon()
            return offer
        except BaseException:  # A signal handler can raise after the offer was created.
            self._dispatcher.abort_operation(offer)
            raise

    def report_progress(self) -> None:
        """Says that the engine's compute has advanced, so loads that wait for it go on waiting.

        It does not wait for the I/O thread, so call it after each layer or step. It does nothing
        after `close`.
        """
        with self._lock:
            if not self._is_closed:
                self._get_native().report_progress()

    def set_pending_work(self, has_pending_work: bool) -> None:
        """Says whether the engine has work without an offer, which can stall too."""
        with self._lock:
            self._get_native().set_pending_work(has_pending_work)

    def set_backlog(self, backlog: float) -> None:
        """Tells routers for how many seconds new work would wait."""
        with self._lock:
            self._get_native().set_backlog(backlog)

    def start_drain(self) -> None:
        """Tells the trackers that the pod takes no new work, so that closing is not a failure."""
        with self._lock:
            self._get_native().start_drain()

    def is_registered(self) -> bool:
        """True from when a majority of the trackers has reached this rank until a majority
        refuses it. A loss of trackers does not change it. Always true without trackers.
        """
        with self._lock:
            return self._get_native().is_registered()

    def get_registration_error(self) -> str:
        """Returns why a majority of the trackers refuses this rank, or ""."""
        with self._lock:
            return self._get_native().get_registration_error()

    def is_stalled(self) -> bool:
        """Returns whether `progress_timeout` has passed with pending work and no progress."""
        with self._lock:
            return self._get_native().is_stalled()

    def get_offer_count(self) -> int:
        """Returns the number of offers that are not done."""
        with self._lock:
            return self._get_native().get_offer_count()

    def _cancel_offer(self, ticket: _native.Ticket) -> None:
        with self._lock:
            if not self._is_closed:
                self._get_native().cancel_offer(ticket)

    def _end_operations(self) -> None:
        for offer in self._dispatcher.get_operations():
            assert isinstance(offer, Offer)
            # A `publish` on another thread would keep the native source alive.
            with offer._publish_lock:
                offer._abandon()

    def _join_threads(self) -> None:
        self._dispatcher.join_thread()
        super()._join_threads()
