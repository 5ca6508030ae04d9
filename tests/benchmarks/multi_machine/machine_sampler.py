"""Samples one machine's CPU time and packets, and the CPU time of each role on it."""

import os
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def list_process_tree(pid: int) -> list[int]:
    children = [
        int(child)
        for path in Path(f"/proc/{pid}/task").glob("*/children")
        for child in path.read_text().split()
    ]
    return [pid, *(descendant for child in children for descendant in list_process_tree(child))]


def read_process_seconds(pid: int) -> dict[str, float]:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    threads = [path.read_text().split() for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return {
        "user": int(fields[11]) / TICKS_PER_SECOND,
        "kernel": int(fields[12]) / TICKS_PER_SECOND,
        "busiest_thread": max((int(thread[0]) for thread in threads), default=0) / 1e9,
        "runqueue": sum(int(thread[1]) for thread in threads) / 1e9,
    }


class MachineSampler:
    """All values are cumulative, and include the processes that have ended."""

    def __init__(self) -> None:
        self.seconds: dict[str, dict[int, dict[str, float]]] = defaultdict(dict)

    def take_sample(self, roles_by_pid: dict[int, str]) -> dict[str, Any]:
        for root_pid, role in roles_by_pid.items():
            try:
                for pid in list_process_tree(root_pid):
                    # The times of a thread disappear when it ends.
                    seconds = self.seconds[role].setdefault(pid, {})
                    for key, value in read_process_seconds(pid).items():
                        seconds[key] = max(value, seconds.get(key, 0))
            except (FileNotFoundError, ProcessLookupError):
                continue
        ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
        interfaces = {
            name.strip(): [int(field) for field in values.split()]
            for name, _, values in (
                line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]
            )
        }
        roles: dict[str, dict[str, float]] = {}
        for role, processes in self.seconds.items():
            totals = roles[role] = defaultdict(float)
            for seconds in processes.values():
                for key, value in seconds.items():
                    totals[key] += value
        return {
            "unix_ms": time.time() * 1000,
            "cpu_count": os.cpu_count(),
            "busy": (sum(ticks[:3]) + sum(ticks[5:7])) / TICKS_PER_SECOND,
            "disk_wait": ticks[4] / TICKS_PER_SECOND,
            "steal": ticks[7] / TICKS_PER_SECOND,
            "interfaces": {
                name: {
                    "bytes": row[0] + row[8],
                    "packets": row[1] + row[9],
                    "dropped": row[3] + row[11],
                }
                for name, row in interfaces.items()
            },
            "roles": roles,
        }
