"""Admission, deadlines, cancellation and fallback storms."""

import random

import pytest

from support.deadlines import assert_finished_or_refused
from support.promises import PROMISE_MS, assert_no_verdict
from support.waiting import get_time_ms, sleep_until

pytestmark = pytest.mark.usefixtures("each_gateway_thread_count")


@pytest.mark.parametrize("is_encoded", [False, True], ids=["while_encoding", "encoded"])
@pytest.mark.parametrize("is_pod_paused", [False, True], ids=["healthy", "pod_paused"])
def test_overload_gives_retryable_refusals_and_admitted_requests_meet_their_deadline(
    start_cluster, pause_monitor, is_pod_paused, is_encoded
):
    cluster = start_cluster(pods=2, ranks_per_pod=1, decode_workers=1, kv_bytes_per_token=256)
    # 30 s of prefill, offered at once with a 3 s deadline.
    burst = [
        cluster.start_completion(token_count=2000, timeout_ms=3000, withholds_last_byte=is_encoded)
        for _ in range(150)
    ]
    for completion in burst if is_encoded else []:
        completion.send_last_byte()
    if is_pod_paused:
        cluster.inject_fault("pause", "pod/0")

    refused = assert_finished_or_refused(cluster, pause_monitor, burst, timeout_ms=3000)
    assert 0 < len(refused) < len(burst)
    assert {completion.status for completion in refused} == {429}
    assert bool(cluster.events.find("fallback", pod="pod/0")) == is_pod_paused
    cluster.wait_for_transfer("pod/1")
    cluster.assert_promises()


def test_overload_of_more_ranks_than_cpus_fails_no_accepted_request(
    start_cluster, pause_monitor, device_settings
):
    cluster = start_cluster(
        pods=8, ranks_per_pod=4, decode_workers=8, kv_bytes_per_token=256, **device_settings
    )
    # 80 s of prefill with a 4 s deadline.
    burst = [cluster.start_completion(token_count=2000, timeout_ms=4000) for _ in range(400)]

    refused = assert_finished_or_refused(cluster, pause_monitor, burst, timeout_ms=4000)
    assert len(refused) < len(burst)
    cluster.assert_promises()


def test_request_that_cannot_meet_its_deadline_on_an_idle_cluster_is_not_retryable(start_cluster):
    cluster = start_cluster()
    completion = cluster.start_completion(max_tokens=100, timeout_ms=500).wait_for_end()

    assert completion.status == 400
    assert "Retry-After" not in completion.headers
    cluster.events.assert_absent("admit")


def test_long_prefill_and_a_deep_queue_are_not_stalls(start_cluster, pause_monitor):
    """https://github.com/llm-d/llm-d-router/issues/2438: queueing counted as transfer time."""
    cluster = start_cluster(pods=1, ranks_per_pod=1, prefill_us_per_token=1000)
    queued = [cluster.start_completion(token_count=50, timeout_ms=60_000) for _ in range(20)]
    five_second_prefill = cluster.start_completion(token_count=5000, timeout_ms=60_000)
    cluster.events.wait_for("prefill_start", request_id=five_second_prefill.request_id)
    queued += [cluster.start_completion(token_count=50, timeout_ms=60_000) for _ in range(10)]

    assert five_second_prefill.wait_for_end().path == "transfer"
    assert_finished_or_refused(
        cluster, pause_monitor, [*queued, five_second_prefill], timeout_ms=60_000
    )
    cluster.events.assert_absent("abandon")
    assert_no_verdict(cluster)
    cluster.assert_promises()


def test_slow_but_moving_link_is_not_a_stall(start_cluster):
    """https://github.com/llm-d/llm-d-router/issues/2438, with a link that keeps up with prefill."""
    # Local prefill is 5 times slower than a rank's, so a rescue never gains time.
    cluster = start_cluster(pods=1, prefill_us_per_token=3000, decode_step_us=40_000)
    cluster.inject_fault("throttle_data", "pod/0", bytes_per_second=320_000)

    completion = cluster.complete_by_transfer(token_count=1000, timeout_ms=120_000)
    assert PROMISE_MS < completion.end_ms - completion.sent_ms <= 30_000
    assert_no_verdict(cluster)
    cluster.assert_promises()


def test_trickle_of_one_byte_per_second_ends_before_the_deadline(start_cluster, pause_monitor):
    """https://github.com/NVIDIA/TensorRT-LLM/pull/13824: progress alone must not extend a wait."""
    cluster = start_cluster(pods=1)
    completion, _ = cluster.start_long_transfer(timeout_ms=6000)
    cluster.inject_fault("throttle_data", "pod/0", bytes_per_second=1)

    assert not assert_finished_or_refused(cluster, pause_monitor, [completion], timeout_ms=6000)
    assert completion.path == "local_prefill"
    assert_no_verdict(cluster, verdict="dead")
    cluster.assert_promises()


@pytest.mark.parametrize("phase", ["transfer", "local_prefill", "decode"])
def test_client_disconnect_cancels_the_request_on_every_node(start_cluster, phase):
    cluster = start_cluster(pods=1)
    # Each phase would last at least 5 s, so only a cancellation can end it within PROMISE_MS.
    if phase == "decode":
        completion = cluster.start_completion(max_tokens=1000)
        completion.wait_for_tokens(1)
    else:
        completion, _ = cluster.start_long_transfer(token_count=50_000)
    if phase == "local_prefill":
        cluster.inject_fault("kill", "pod/0")
        cluster.events.wait_for("fallback")
    cancel_ms = get_time_ms()
    completion.cancel()

    cluster.events.wait_for("finish", reason="cancelled")
    cluster.events.wait_for("decode_end", reason="cancelled")
    cluster.wait_until_idle()
    assert get_time_ms() - cancel_ms <= PROMISE_MS
    cluster.assert_promises()


def test_random_cancellations_during_fallback_storms_leak_nothing(
    start_cluster, pause_monitor, transport
):
    """Reproduces https://github.com/NVIDIA/TensorRT-LLM/pull/13713."""
    # The 4 ranks finish 200 prefills a second, so each kill finds requests waiting.
    cluster = start_cluster(transport=transport, prefill_us_per_token=40)
    generator = random.Random(1)
    for round_index in range(5):
        pod = f"pod/{round_index % 2}"
        round_start_ms = get_time_ms()
        completions = [
            cluster.start_completion(
                generator.randint(100, 900), timeout_ms=60_000, withholds_last_byte=True
            )
            for _ in range(300)
        ]
        # They arrive at once, because a busy test process sends no faster than the ranks compute.
        for completion in completions:
            completion.send_last_byte()
        cluster.events.wait_for("transfer_start", round_start_ms, pod=pod)
        cancelled = generator.sample(completions, 200)
        for completion in cancelled[:50]:
            completion.cancel()
        fault_ms = cluster.send_signal("SIGKILL", f"{pod}/rank/0")
        for index, completion in enumerate(cancelled[50:]):
            sleep_until(fault_ms + 2 * index)
            completion.cancel()

        survivors = [completion for completion in completions if not completion.is_cancelled]
        assert_finished_or_refused(cluster, pause_monitor, survivors, timeout_ms=60_000)
        cluster.events.wait_for_count(1, "fallback", round_start_ms, pod=pod)
        cluster.events.wait_for_count(1, "decode_end", round_start_ms, reason="cancelled")
        cluster.inject_fault("restart", pod)
        cluster.wait_for_transfer(pod)

    cluster.events.assert_absent("finish", reason="failed")
    cluster.assert_promises()
