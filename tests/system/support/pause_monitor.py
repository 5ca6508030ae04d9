"""Measures the intervals in which a CPU of the test ran no ordinary thread, as with steal time.

The measurement is a separate process, which runs this file, so the test's GIL does not affect it.
"""

import json
import os
import subprocess
import sys
import threading
import time

POLL_INTERVAL_S = 0.005
# A longer interval between two wake-ups of a polling thread is a pause.
MAX_POLL_GAP_MS = 12
# The most that pauses add to a bound.
MAX_ALLOWANCE_MS = 1000


class PauseMonitor:
    """Covers the CPUs of this process. Times are on the clock of `get_time_ms`."""

    def __init__(self) -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-I", __file__], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self._fetch_pauses()

    def close(self) -> None:
        self._process.communicate()

    def get_paused_ms(self, start_ms: float, end_ms: float) -> float:
        """Returns for how long any CPU was paused from `start_ms` to `end_ms`, or until now."""
        if end_ms > self._fetch_ms:
            self._fetch_pauses()
        paused_ms = 0.0
        for pause_start_ms, pause_end_ms in self._pauses:
            paused_ms += max(0, min(pause_end_ms, end_ms) - max(pause_start_ms, start_ms))
            start_ms = max(start_ms, pause_end_ms)
        return paused_ms

    def get_allowance_ms(self, start_ms: float, end_ms: float) -> float:
        """Returns by how much the interval may exceed its bound. It is 0 without a pause."""
        return min(self.get_paused_ms(start_ms, end_ms), MAX_ALLOWANCE_MS)

    def _fetch_pauses(self) -> None:
        assert self._process.stdin
        assert self._process.stdout
        self._process.stdin.write(b"\n")
        self._process.stdin.flush()
        self._fetch_ms, self._pauses = json.loads(self._process.stdout.readline())


def serve_pauses() -> None:
    """Answers each input line with the time, and the sorted pauses that began before that time."""
    pauses: list[tuple[float, float]] = []
    wake_times_ms = dict.fromkeys(os.sched_getaffinity(0), time.monotonic() * 1000)

    def poll_cpu(cpu: int) -> None:
        os.sched_setaffinity(0, {cpu})
        while True:
            time.sleep(POLL_INTERVAL_S)
            now_ms = time.monotonic() * 1000
            if now_ms - wake_times_ms[cpu] > MAX_POLL_GAP_MS:
                pauses.append((wake_times_ms[cpu], now_ms))
            wake_times_ms[cpu] = now_ms

    for cpu in wake_times_ms:
        threading.Thread(target=poll_cpu, args=(cpu,), daemon=True).start()
    for _ in sys.stdin:
        request_ms = time.monotonic() * 1000
        while min(wake_times_ms.values()) <= request_ms:
            time.sleep(POLL_INTERVAL_S)
        print(json.dumps([request_ms, sorted(pauses)]), flush=True)


if __name__ == "__main__":
    serve_pauses()
