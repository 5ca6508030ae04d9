"""The prefill side of a handoff."""

import socket
import threading
from collections.abc import Sequence
from typing import Self

from kvhandoff import _native
from kvhandoff._completion import Dispatcher, Operation
from kvhandoff._node import Node, Transport, set_options


class Offer(Operation[bool]):
    """One request's blocks, as `Source.create_offer` returns them.

    It is done when no consumer can read the blocks any more, and only then may they be reused. Its
    result is whether a consumer received every byte. As a context manager, it is cancelled on exit
    unless it is fully published.
    """

    ticket: _native.Ticket

    def __init__(self, source: "Source", blocks: _native.Blocks) -> None:
        super().__init__(blocks)
        self._source = source
        self._lock = threading.RLock()
        self._native: _native.Offer | None = None
        self._is_cancelled = False

    def publish(self, byte_count: int | None = None) -> None:
        """Declares the first `byte_count` bytes final, by default all, and checksums the new ones.

        After the first call, call it at least every 100 ms until all bytes are published. It does
        nothing once the offer is fully published or cancelled.
        """
        with self._lock:
            if self._native is None:
                return
            total_bytes = self.ticket.total_bytes
            self._native.publish(total_bytes if byte_count is None else byte_count)
            if byte_count in (None, total_bytes):
                self._native = None

    def is_cancelled(self) -> bool:
        """Returns whether nobody will read the rest, so that prefill can stop."""
        return self._is_cancelled

    def cancel(self) -> None:
        """Withdraws the offer, even if it is fully published. It becomes done later."""
        self._source._cancel_offer(self.ticket)
        self._withdraw_if_incomplete()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._withdraw_if_incomplete()

    def _withdraw_if_incomplete(self) -> None:
        with self._lock:
            if self._native is not None:
                self._is_cancelled = True
                self._native = None

    def _handle_outcome(self, outcome: str) -> None:
        if outcome == "cancelled":
            self._is_cancelled = True
            self._withdraw_if_incomplete()
        else:
            super()._handle_outcome(outcome)

    def _convert_outcome(self, outcome: str) -> bool:
        return outcome == "delivered"


class Source(Node[_native.Source]):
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
        advertised_host: str | None = None,
        service_address: str | None = None,
        claim_timeout: float | None = None,
        consumer_timeout: float | None = None,
        window_bytes: int | None = None,
        borrow_caller_memory: bool | None = None,
        transport: Transport = "tcp",
    ) -> None:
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
            claim_timeout=claim_timeout,
            consumer_timeout=consumer_timeout,
            window_bytes=window_bytes,
            borrow_caller_memory=borrow_caller_memory,
        )
        super().__init__(_native.Source(_native.Runtime(transport), options))
        self._dispatcher = Dispatcher()
        self.address = self._get_native().get_address()

    def create_offer(self, request_id: str, blocks: _native.Blocks, *, attempt: int = 0) -> Offer:
        """Offers `blocks`. Their contents may be computed later: send the ticket at once."""
        offer = Offer(self, blocks)

        def start_native(queue: _native.CompletionQueue, operation_id: int) -> None:
            offer._native = self._get_native().create_offer(
                request_id, attempt, blocks, queue, operation_id
            )
            offer.ticket = offer._native.get_ticket()

        with self._lock, offer._lock:
            self._dispatcher.start_operation(offer, start_native)
        return offer

    def start_drain(self) -> None:
        """Tells the trackers that the pod takes no new work, so that closing is not a failure."""
        with self._lock:
            self._get_native().start_drain()

    def is_registered(self) -> bool:
        """Returns whether a majority of the trackers answer. Always true without trackers."""
        with self._lock:
            return self._get_native().is_registered()

    def _cancel_offer(self, ticket: _native.Ticket) -> None:
        with self._lock:
            if self._native is not None:
                self._get_native().cancel_offer(ticket)

    def _shut_down(self) -> None:
        for offer in self._dispatcher.get_operations():
            assert isinstance(offer, Offer)
            offer._withdraw_if_incomplete()
        super()._shut_down()
        self._dispatcher.stop()
