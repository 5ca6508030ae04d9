"""Admission while other programs take the CPUs."""

import pytest

from support.deadlines import assert_finished_or_refused
from support.known_issues import KnownIssueError
from support.promises import PROMISE_MS
from support.waiting import get_time_ms, sleep_until, wait_until

TIMEOUT_MS = 5000
# A busy loop leaves this worker's compute thread about 3% of a CPU.
ONE_CPU_DEVICE = {"device": "cpu", "pods": 0, "decode_workers": 1}


@pytest.mark.heavy
def test_busy_loops_on_every_cpu_cause_no_failure(
    start_cluster, pause_monitor, start_busy_loops, device_settings
):
    cluster = start_cluster(
        pods=2,
        ranks_per_pod=2,
        decode_workers=2,
        kv_bytes_per_token=4096,
        prefill_us_per_token=50,
        **device_settings,
    )
    cluster.complete()
    start_busy_loops()
    start_ms = get_time_ms()
    completions = []
    for index in range(160):
        sleep_until(start_ms + 50 * index)
        completions.append(cluster.start_completion(1000, max_tokens=5, timeout_ms=TIMEOUT_MS))

    refused = assert_finished_or_refused(cluster, pause_monitor, completions, TIMEOUT_MS)
    assert {completion.status for completion in refused} <= {429}
    assert sum(completion.is_complete for completion in completions[80:]) >= 4
    cluster.events.assert_absent("finish", reason="failed")


def test_starved_cpu_device_refuses_a_request_until_it_recovers(start_cluster, start_busy_loops):
    cluster = start_cluster(**ONE_CPU_DEVICE)

    def send_request(token_count):
        return cluster.start_completion(token_count, timeout_ms=TIMEOUT_MS).wait_for_end()

    busy_loops = start_busy_loops()
    wait_until(
        lambda: cluster.get_metrics("decode/0")["kvhandoff_prefill_slowdown"] > 10,
        "a probe to measure the slowdown",
    )
    # The gauge follows one probe, and admission only a slowdown that lasts.
    sleep_until(get_time_ms() + PROMISE_MS)

    # These take 2 s and 0.5 s on a free CPU, and neither is in time beside a busy loop.
    assert send_request(20_000).status == 429
    cluster.events.assert_absent("admit")
    for process in busy_loops:
        process.kill()
    wait_until(lambda: send_request(5000).is_complete, "recovery")
    cluster.assert_promises()


@pytest.mark.xfail(
    raises=KnownIssueError,
    strict=True,
    reason="an admitted request misses its deadline if its worker then loses CPU time",
)
def test_request_meets_its_deadline_if_busy_loops_start_after_its_admission(
    start_cluster, start_busy_loops
):
    cluster = start_cluster(**ONE_CPU_DEVICE)

    def start_admitted_request():
        completion = cluster.start_completion(20_000, timeout_ms=TIMEOUT_MS)
        wait_until(lambda: completion.status or cluster.events.find("admit"), "a decision")
        return None if completion.status == 429 else completion

    completion = wait_until(start_admitted_request, "an admission")
    start_busy_loops()

    if completion.wait_for_end().has_deadline_error:
        assert completion.end_ms - completion.sent_ms <= TIMEOUT_MS + PROMISE_MS
        raise KnownIssueError(f"an admitted request missed its deadline: {completion}")
    cluster.assert_succeeded(completion)
