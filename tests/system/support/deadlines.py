"""The fifth promise as assertions on a request's times, which allow only for measured pauses."""

from collections.abc import Sequence

from support.client import Completion
from support.cluster import Cluster
from support.pause_monitor import PauseMonitor

RETRYABLE_STATUSES = (429, 503)


def assert_ended_within(
    pause_monitor: PauseMonitor, completion: Completion, limit_ms: float
) -> None:
    """The client had the end of `completion` within `limit_ms` of sending it."""
    start_ms, end_ms = completion.sent_ms, completion.wait_for_end().end_ms
    assert end_ms - start_ms <= limit_ms + pause_monitor.get_allowance_ms(start_ms, end_ms), (
        completion
    )


def assert_finished_or_refused(
    cluster: Cluster,
    pause_monitor: PauseMonitor,
    completions: Sequence[Completion],
    timeout_ms: float,
) -> list[Completion]:
    """Asserts the fifth promise, and returns the refused completions."""
    refused = [c for c in completions if not c.wait_for_end().is_complete]
    admitted_ids = {admit["request_id"] for admit in cluster.events.find("admit")}
    for completion in completions:
        assert_ended_within(pause_monitor, completion, timeout_ms)
    for completion in refused:
        assert completion.request_id not in admitted_ids, completion
        assert completion.status in RETRYABLE_STATUSES, completion
        assert int(completion.headers["Retry-After"]) >= 0
        assert completion.error["message"]
    return refused
