"""A thread whose end a signal handler can wait for."""

import math
import threading
import time
from collections.abc import Callable

# The longest single `Thread.join`, in seconds.
_JOIN_TIMEOUT = 0.1


class DispatchThread(threading.Thread):
    """`Thread.join` needs locks of the threading module, which the code that a signal handler has
    interrupted may hold. So `wait_until_finished` ends when `function` has returned."""

    def __init__(self, name: str, function: Callable[[], None]) -> None:
        super().__init__(target=function, name=name, daemon=True)
        self._is_finished = False

    def run(self) -> None:
        try:
            super().run()
        finally:
            self._is_finished = True

    def wait_until_finished(self, timeout: float = math.inf) -> None:
        """Returns at once on this thread itself, and after `timeout` seconds at the latest."""
        deadline = time.monotonic() + timeout
        is_last_join = threading.current_thread() is self
        while not is_last_join and (remaining_time := deadline - time.monotonic()) > 0:
            is_last_join = self._is_finished
            self.join(min(remaining_time, _JOIN_TIMEOUT))
