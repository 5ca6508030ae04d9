"""Measures when the compute threads of decode workers wait for a CPU that another thread holds.

PauseMonitor does not see that: its threads mostly sleep, so they preempt a busy loop at once.
"""

import threading

from support.client import Completion
from support.cluster import Cluster
from support.processes import get_run_queue_wait_ms
from support.waiting import get_time_ms

SAMPLE_INTERVAL_S = 0.1


class RunQueueMonitor:
    """Covers the decode workers that `cluster` has now."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        processes = cluster.get_processes()
        self._pids = {node: processes[node]["pid"] for node in cluster.get_targets("decode/")}
        self._lock = threading.Lock()
        # Each has its time, and the total wait of each worker until then.
        self._samples: list[tuple[float, dict[str, float]]] = []
        self._add_sample()
        self._is_closed = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_closed)
        self._thread.start()

    def close(self) -> None:
        self._is_closed.set()
        self._thread.join()

    def get_wait_ms(self, completion: Completion) -> float:
        """Returns the longest wait, during `completion`, of a worker that admitted it."""
        start_ms, end_ms = completion.sent_ms, completion.wait_for_end().end_ms
        self._add_sample()
        before = next(waits for time_ms, waits in reversed(self._samples) if time_ms <= start_ms)
        after = next(waits for time_ms, waits in self._samples if time_ms >= end_ms)
        admissions = self._cluster.events.find("admit", request_id=completion.request_id)
        return max(after[admit["node"]] - before[admit["node"]] for admit in admissions)

    def _add_sample(self) -> None:
        with self._lock:
            waits = {
                node: get_run_queue_wait_ms(pid, "compute") for node, pid in self._pids.items()
            }
            self._samples.append((get_time_ms(), waits))

    def _sample_until_closed(self) -> None:
        while not self._is_closed.wait(SAMPLE_INTERVAL_S):
            self._add_sample()
