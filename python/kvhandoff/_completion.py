"""Delivers the outcomes of native operations to threads and to asyncio.

A signal handler or a finalizer can run between any two bytecodes, and raise or call the library.
So an operation's state is native, and the dispatcher's thread takes no lock that a caller can hold.
"""

import asyncio
import contextlib
import itertools
import threading
import weakref
from abc import ABC, abstractmethod
from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from kvhandoff import _native
from kvhandoff._dispatch_thread import DispatchThread
from kvhandoff._events import wait_for_eventfd

ResultT = TypeVar("ResultT")


@dataclass
class _Record:
    """The part of an operation that exists until its outcome, even if the caller drops the rest."""

    operation: "weakref.ref[Operation[Any]]"
    blocks: _native.Blocks | None
    waiters: set[Callable[[], object]] = field(default_factory=set)
    # The node was closed while a consumer could still read `blocks`.
    is_unreleased: bool = False

    def wake_waiters(self) -> None:
        for wake_waiter in self.waiters.copy():
            wake_waiter()


class Operation(ABC, Generic[ResultT]):
    """A load or an offer. The library may use its blocks until it is done."""

    def __init__(self, dispatcher: "Dispatcher", blocks: _native.Blocks) -> None:
        self._completion = dispatcher.create_completion()
        self._record = _Record(weakref.ref(self), blocks)

    def is_done(self) -> bool:
        """Returns whether `wait` would return at once."""
        if not self._completion.has_outcome():
            return self._record.is_unreleased
        # The caller may now resize or close the buffers.
        self._record.blocks = None
        return True

    def wait(self, timeout: float | None = None) -> ResultT:
        """Returns the result. After `timeout` seconds, raises TimeoutError and continues."""
        if not self._wait_until_done(timeout):
            raise TimeoutError(f"the operation is not done after timeout={timeout} seconds")
        return self._get_result()

    def __await__(self) -> Generator[Any, None, ResultT]:
        if not self.is_done():
            yield from self._create_future().__await__()
        return self._get_result()

    def _wait_until_done(self, timeout: float | None) -> bool:
        lock = threading.Lock()
        lock.acquire()
        try:
            self._record.waiters.add(lock.release)
            if not self.is_done():
                limit = threading.TIMEOUT_MAX
                lock.acquire(timeout=-1 if timeout is None else min(max(timeout, 0), limit))
        finally:
            self._record.waiters.discard(lock.release)
        return self.is_done()

    def _create_future(self) -> asyncio.Future[None]:
        """Returns a future of the running loop that completes when this operation is done."""
        loop = asyncio.get_running_loop()
        future: asyncio.Future[None] = loop.create_future()

        def complete_future() -> None:
            if not future.done():
                future.set_result(None)

        def wake_waiter() -> None:
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                loop.call_soon_threadsafe(complete_future)

        waiters = self._record.waiters
        waiters.add(wake_waiter)
        future.add_done_callback(lambda _: waiters.discard(wake_waiter))
        if self.is_done():
            wake_waiter()
        return future

    def _get_result(self) -> ResultT:
        if self._record.is_unreleased:
            raise RuntimeError("closed while a consumer could still read the blocks")
        self._record.blocks = None
        return self._convert_outcome(*self._completion.get_outcome())

    @abstractmethod
    def _convert_outcome(self, outcome: str, detail: str) -> ResultT: ...

    @abstractmethod
    def _abandon(self) -> None:
        """Gives up the caller's part. It takes no lock, and does nothing a second time."""


# Operations whose memory a consumer may still read. They are referenced until the process exits.
_unreleased_records: list[_Record] = []


class Dispatcher:
    """Keeps each operation's blocks alive until its outcome, and then wakes its waiters.

    Its thread takes the GIL in place of the I/O thread, which therefore keeps sending heartbeats
    and detecting stalls while the interpreter is busy. It ends after `native_node` is destroyed.
    """

    def __init__(self, native_node: object) -> None:
        self._queue = _native.CompletionQueue()
        self._records: dict[int, _Record] = {}
        self._operation_ids = itertools.count()
        # The callback is native, so that no signal handler can interrupt it.
        self._node_reference = weakref.ref(native_node, self._queue.mark_finished)
        self._thread = DispatchThread("kvhandoff", self._run)
        self._thread.start()

    def create_completion(self) -> _native.Completion:
        return _native.Completion(self._queue, next(self._operation_ids))

    def register_operation(self, operation: Operation[Any]) -> None:
        """Call it before the native operation starts, and `abort_operation` on any exception."""
        self._records[operation._completion.get_operation_id()] = operation._record

    def abort_operation(self, operation: Operation[Any]) -> None:
        """Ends an operation that the caller will never get, whether or not it has started."""
        operation._abandon()
        if not operation._completion.is_started():
            self._records.pop(operation._completion.get_operation_id(), None)

    def get_operations(self) -> list[Operation[Any]]:
        operations = (record.operation() for record in self._records.copy().values())
        return [operation for operation in operations if operation is not None]

    def join_thread(self) -> None:
        """Waits for the last outcomes, unless an interrupted call still uses the native node."""
        if self._queue.is_finished():
            self._thread.wait_until_finished()

    def _run(self) -> None:
        is_last_batch = False
        while not is_last_batch:
            wait_for_eventfd(self._queue.get_descriptor())
            is_last_batch = self._queue.is_finished()
            for operation_id, has_ended in self._queue.pop_all():
                self._handle_notification(operation_id, has_ended)
        self._queue.close_descriptor()
        for record in self._records.copy().values():
            _unreleased_records.append(record)
            record.is_unreleased = True
            record.wake_waiters()

    def _handle_notification(self, operation_id: int, has_ended: bool) -> None:
        record = self._records.get(operation_id)
        if record is None:
            return
        if has_ended:
            self._records.pop(operation_id, None)
            record.blocks = None
            record.wake_waiters()
        elif (operation := record.operation()) is not None:
            operation._abandon()
