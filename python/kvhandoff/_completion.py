"""Delivers the outcomes of native operations to threads and to asyncio."""

import asyncio
import itertools
import os
import threading
from abc import ABC, abstractmethod
from collections.abc import Callable, Generator
from concurrent.futures import Future
from typing import Any, Generic, TypeVar

from kvhandoff import _native

ResultT = TypeVar("ResultT")


class Operation(ABC, Generic[ResultT]):
    """A load or an offer. The library may use its blocks until it is done."""

    def __init__(self, blocks: _native.Blocks) -> None:
        self._blocks: _native.Blocks | None = blocks
        self._outcome: Future[str] = Future()
        self._detail = ""
        # Cancelling an asyncio task must not mark the operation as done.
        self._outcome.set_running_or_notify_cancel()

    def is_done(self) -> bool:
        """Returns whether `wait` would return at once."""
        return self._outcome.done()

    def wait(self, timeout: float | None = None) -> ResultT:
        """Returns the result. After `timeout` seconds, raises TimeoutError and continues."""
        return self._convert_outcome(self._outcome.result(timeout))

    def __await__(self) -> Generator[Any, None, ResultT]:
        outcome = yield from asyncio.wrap_future(self._outcome).__await__()
        return self._convert_outcome(outcome)

    @abstractmethod
    def _convert_outcome(self, outcome: str) -> ResultT: ...

    def _handle_outcome(self, outcome: str) -> None:
        # First, so that a waiter may resize or close the buffers as soon as it wakes.
        self._blocks = None
        self._outcome.set_result(outcome)


# Operations whose memory a consumer may still read. They are referenced until the process exits.
_unreleased_operations: list[Operation[Any]] = []


class Dispatcher:
    """Keeps each operation alive until its last outcome, which a thread of its own delivers.

    That thread takes the GIL in place of the I/O thread, which therefore keeps sending heartbeats
    and detecting stalls while the interpreter is busy.
    """

    def __init__(self) -> None:
        self._event_descriptor = os.eventfd(0)
        self._queue = _native.CompletionQueue(self._event_descriptor)
        self._operations: dict[int, Operation[Any]] = {}
        self._operation_ids = itertools.count()
        self._is_stopping = False
        self._thread = threading.Thread(target=self._run, name="kvhandoff", daemon=True)
        self._thread.start()

    def start_operation(
        self,
        operation: Operation[Any],
        start_native: Callable[[_native.CompletionQueue, int], ResultT],
    ) -> ResultT:
        """Calls `start_native` with the queue and the id under which it reports outcomes."""
        operation_id = next(self._operation_ids)
        self._operations[operation_id] = operation
        try:
            return start_native(self._queue, operation_id)
        except Exception:  # After a KeyboardInterrupt, the operation may have started.
            del self._operations[operation_id]
            raise

    def get_operations(self) -> list[Operation[Any]]:
        return list(self._operations.values())

    def stop(self) -> None:
        """Delivers the queued outcomes. Call it after the native object was destroyed."""
        self._is_stopping = True
        os.eventfd_write(self._event_descriptor, 1)
        self._thread.join()
        os.close(self._event_descriptor)
        for operation in self._operations.values():
            _unreleased_operations.append(operation)
            operation._outcome.set_exception(
                RuntimeError("closed while a consumer could still read the blocks")
            )

    def _run(self) -> None:
        is_last_batch = False
        while not is_last_batch:
            os.eventfd_read(self._event_descriptor)
            is_last_batch = self._is_stopping
            for operation_id, outcome, detail in self._queue.pop_all():
                self._deliver_outcome(operation_id, outcome, detail)

    def _deliver_outcome(self, operation_id: int, outcome: str, detail: str) -> None:
        operation = self._operations[operation_id]
        operation._detail = detail
        operation._handle_outcome(outcome)
        if operation.is_done():
            del self._operations[operation_id]
