"""The clock of the event files, and polling for a condition."""

import time
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")

# Only bounds a hung test. Tests assert promised latencies on recorded timestamps.
DEFAULT_TIMEOUT_S = 30.0
POLL_INTERVAL_S = 0.01


def get_time_ms() -> float:
    """Returns the current time on the clock of the events' `time_ms`."""
    return time.monotonic() * 1000


def wait_until(
    get_result: Callable[[], Result | None],
    description: str,
    timeout_s: float = DEFAULT_TIMEOUT_S,
) -> Result:
    """Polls `get_result` and returns its first truthy value."""
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise AssertionError(f"timeout after {timeout_s} s while waiting for {description}")
        time.sleep(POLL_INTERVAL_S)
    return result


def sleep_until(time_ms: float) -> None:
    """Lets an interval pass that is itself under test, such as a lease or a fault's duration."""
    time.sleep(max(0.0, time_ms - get_time_ms()) / 1000)
