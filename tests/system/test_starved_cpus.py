"""Admission while other programs take the CPUs."""

import contextlib
import os
import subprocess
import sys

import pytest

from support.deadlines import assert_finished_or_refused, assert_refused_as_overload
from support.known_issues import (
    may_miss_deadlines,
    raise_if_late,
    split_late_admissions,
    split_late_beside_busy_loops,
)
from support.promises import PROMISE_MS
from support.run_queue_monitor import RunQueueMonitor
from support.waiting import get_time_ms, sleep_until

TIMEOUT_MS = 5000


@pytest.fixture
def take_every_cpu():
    """Returns a function that starts a busy loop on each CPU of this process."""
    processes = []

    def start_busy_loops():
        for cpu in os.sched_getaffinity(0):
            processes.append(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
            os.sched_setaffinity(processes[-1].pid, {cpu})

    yield start_busy_loops
    for process in processes:
        process.kill()
        process.wait()


@may_miss_deadlines
@pytest.mark.heavy
def test_busy_loops_on_every_cpu_cause_refusals_and_no_failure(
    start_cluster, pause_monitor, exit_stack, take_every_cpu
):
    cluster = start_cluster(
        pods=2, ranks_per_pod=2, decode_workers=2, kv_bytes_per_token=4096, prefill_us_per_token=50
    )
    cluster.complete()
    run_queue_monitor = exit_stack.enter_context(contextlib.closing(RunQueueMonitor(cluster)))
    take_every_cpu()
    start_ms = get_time_ms()
    completions = []
    for index in range(160):
        sleep_until(start_ms + 50 * index)
        completions.append(cluster.start_completion(1000, max_tokens=5, timeout_ms=TIMEOUT_MS))

    # Later requests arrive after the workers have measured the busy loops.
    early = [c for c in completions if c.sent_ms <= start_ms + PROMISE_MS]
    late, others = split_late_admissions(cluster, pause_monitor, early, TIMEOUT_MS, lambda _: True)
    later_late, later_others = split_late_beside_busy_loops(
        cluster, pause_monitor, run_queue_monitor, completions[len(early) :], TIMEOUT_MS
    )
    late, others = late + later_late, others + later_others
    refused = assert_finished_or_refused(cluster, pause_monitor, others, TIMEOUT_MS)
    assert_refused_as_overload(pause_monitor, refused)
    assert sum(completion.is_complete for completion in completions[80:]) >= 4
    failed_ids = {finish["request_id"] for finish in cluster.events.find("finish", reason="failed")}
    assert failed_ids <= {completion.request_id for completion in late + refused}
    raise_if_late(late)
