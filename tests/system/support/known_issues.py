"""Support for the expected-failure tests of the README's known issues."""

from collections.abc import Callable, Sequence

import pytest

from support.client import Completion
from support.cluster import Cluster
from support.deadlines import assert_ended_within
from support.pause_monitor import PauseMonitor
from support.promises import PROMISE_MS
from support.run_queue_monitor import RunQueueMonitor

# A stream that produces tokens is never cut. docs/guarantees.md reports this much lateness.
MAX_STREAM_LATENESS_MS = 3000


class KnownIssueError(Exception):
    """The symptom of a known issue. `xfail(raises=KnownIssueError)` accepts no other failure."""


# For a test that makes its assertions on the other requests, and then calls `raise_if_late`.
may_miss_deadlines = pytest.mark.xfail(
    raises=KnownIssueError,
    strict=False,
    reason="an admitted request can miss its deadline if its worker then loses CPU time",
)


def split_late_admissions(
    cluster: Cluster,
    pause_monitor: PauseMonitor,
    completions: Sequence[Completion],
    timeout_ms: float,
    has_other_cpu_loss: Callable[[Completion], bool] = lambda _: False,
) -> tuple[list[Completion], list[Completion]]:
    """Returns the admitted requests that missed their deadline, and all others.

    Each late request must end within a bound after its deadline, and its worker must have lost CPU
    time: to a pause during the request, or as `has_other_cpu_loss` reports.
    """

    def is_late(completion: Completion) -> bool:
        if not completion.is_complete:
            return completion.has_deadline_error
        start_ms, finish_ms = cluster.get_response_interval_ms(completion)
        return finish_ms - start_ms > timeout_ms

    ended = [completion.wait_for_end() for completion in completions]
    admitted_ids = {admit["request_id"] for admit in cluster.events.find("admit")}
    late = [c for c in ended if c.request_id in admitted_ids and is_late(c)]
    for completion in late:
        lateness_ms = MAX_STREAM_LATENESS_MS if completion.is_complete else PROMISE_MS
        assert_ended_within(cluster, pause_monitor, completion, timeout_ms + lateness_ms)
        is_paused = pause_monitor.has_cpu_loss(completion.sent_ms, completion.end_ms)
        assert is_paused or has_other_cpu_loss(completion), f"late without CPU loss: {completion}"
    return late, [c for c in ended if c not in late]


def split_late_beside_busy_loops(
    cluster: Cluster,
    pause_monitor: PauseMonitor,
    run_queue_monitor: RunQueueMonitor,
    completions: Sequence[Completion],
    timeout_ms: float,
) -> tuple[list[Completion], list[Completion]]:
    """Like `split_late_admissions`, where a worker's device also loses CPU time to busy loops.

    The share that they leave varies, which can make some requests late, but not most of them.
    `SuddenSlowdown.*` checks the accuracy of admission in virtual time.
    """
    late, others = split_late_admissions(
        cluster,
        pause_monitor,
        completions,
        timeout_ms,
        lambda completion: run_queue_monitor.get_wait_ms(completion) >= timeout_ms / 4,
    )
    unpaused = [c for c in late if not pause_monitor.has_cpu_loss(c.sent_ms, c.end_ms)]
    assert len(unpaused) <= sum(completion.is_complete for completion in others), unpaused
    return late, others


def raise_if_late(late_completions: Sequence[Completion]) -> None:
    if late_completions:
        raise KnownIssueError(f"admitted requests missed their deadline: {late_completions}")
