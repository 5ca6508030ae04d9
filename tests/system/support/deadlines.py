"""The fifth promise as assertions on a request's times, which allow only for measured pauses."""

from collections.abc import Sequence

from support.client import Completion
from support.cluster import Cluster
from support.pause_monitor import PauseMonitor
from support.promises import PROMISE_MS

RETRYABLE_STATUSES = (429, 503)
# A deadline starts when the gateway has read the request. Under TSan, a burst delays that by 0.5 s.
MAX_READ_DELAY_MS = 1000


def assert_ended_within(
    cluster: Cluster, pause_monitor: PauseMonitor, completion: Completion, limit_ms: float
) -> None:
    """The gateway read `completion` promptly, finished it in `limit_ms`, and delivered that."""
    request_ms, finish_ms = cluster.get_response_interval_ms(completion)
    allowance_ms = pause_monitor.get_allowance_ms(request_ms, finish_ms)
    assert finish_ms - request_ms <= limit_ms + allowance_ms, completion
    # `last_byte_ms` is taken after the send, so a delay of the test's thread only shortens this.
    sent_ms = min(request_ms, completion.last_byte_ms)
    allowance_ms = pause_monitor.get_allowance_ms(sent_ms, finish_ms)
    assert finish_ms - sent_ms <= limit_ms + MAX_READ_DELAY_MS + allowance_ms, completion
    paused_ms = pause_monitor.get_paused_ms(finish_ms, completion.end_ms)
    assert completion.end_ms - finish_ms <= PROMISE_MS + paused_ms, completion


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
        assert_ended_within(cluster, pause_monitor, completion, timeout_ms)
    for completion in refused:
        assert completion.request_id not in admitted_ids, completion
        assert completion.status in RETRYABLE_STATUSES, completion
        assert int(completion.headers["Retry-After"]) >= 0
        assert completion.error["message"]
    return refused


def assert_refused_as_overload(pause_monitor: PauseMonitor, refused: Sequence[Completion]) -> None:
    """The status is 429, unless a pause let the deadline pass before the refusal's timer ran."""
    for completion in refused:
        assert completion.status == 429 or (
            completion.has_deadline_error
            and pause_monitor.has_cpu_loss(completion.sent_ms, completion.end_ms)
        ), completion
