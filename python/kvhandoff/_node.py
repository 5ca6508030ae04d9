"""The lifetime of an object that owns an I/O thread."""

import atexit
import os
import threading
from typing import Generic, Literal, Self, TypeVar

from kvhandoff import _native
from kvhandoff._events import EventDispatcher, Metrics

Transport = Literal["tcp", "rdma"]
NativeT = TypeVar("NativeT")
OptionsT = TypeVar("OptionsT")


def set_options(options: OptionsT, **values: object) -> OptionsT:
    """Copies `values` into a native options struct. None keeps the library's default."""
    for name, value in values.items():
        if value is None:
            continue
        try:
            setattr(options, name, value)
        except ValueError as error:
            raise ValueError(f"{name}: {error}") from None
        except TypeError:
            # The native message would print the value, which may be the secret.
            raise TypeError(f"{name}: wrong type or out of range") from None
    return options


class Node(Generic[NativeT]):
    """Runs until it is closed or the interpreter exits. Thread-safe. Unusable in a forked child."""

    def __init__(self, native: NativeT, events: EventDispatcher) -> None:
        # Dropping this reference destroys the native object, so no method stores another one, not
        # even in a local variable that a traceback could keep.
        self._native: NativeT | None = native
        self._is_closed = False
        self._lock = threading.RLock()
        self._creator_pid = os.getpid()
        self._events = events
        events.start()
        atexit.register(self.close)

    def get_metrics(self) -> Metrics:
        """Returns the totals of this node's events. It also works after `close`."""
        return self._events.get_metrics()

    def close(self) -> None:
        """Ends all pending operations and stops the threads. A signal handler may call it.

        A further call only completes one that was interrupted.
        """
        if os.getpid() != self._creator_pid:
            return
        with self._lock:
            self._is_closed = True
        # The steps that wait for other threads run without the lock, which those may need.
        self._end_operations()
        with self._lock:
            self._shut_down()
        self._join_threads()
        atexit.unregister(self.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _end_operations(self) -> None:
        """Precedes `_shut_down`, which destroys nothing while an interrupted call has `_native`."""

    def _shut_down(self) -> None:
        self._native = None

    def _join_threads(self) -> None:
        self._events.stop()

    def _get_native(self) -> NativeT:
        """Call it with `_lock` held."""
        if os.getpid() != self._creator_pid:
            raise RuntimeError(f"{type(self).__name__} was created before fork()")
        if self._is_closed or self._native is None:
            raise RuntimeError(f"{type(self).__name__} is closed")
        return self._native


class TransferNode(Node[NativeT]):
    """A node that sends or receives payload on `runtimes`."""

    def __init__(
        self, native: NativeT, events: EventDispatcher, runtimes: list[_native.Runtime]
    ) -> None:
        self._runtimes = runtimes
        super().__init__(native, events)

    def register_cache(self, cache: _native.PagedCache) -> None:
        """Pins `cache` for the RDMA device now, which its first transfer would otherwise do.

        Raises RuntimeError if the memlock limit is too low. Does nothing with the transport "tcp".
        """
        with self._lock:
            self._get_native()
            for index in range(len(self._runtimes)):
                self._runtimes[index].register_cache(cache)

    def _shut_down(self) -> None:
        super()._shut_down()
        self._runtimes = []
