"""Admission, deadlines, cancellation and fallback storms."""

import os
import random

import pytest

from support.cluster import DISTANT_TIMEOUT_MS, LONG_SILENCE_TIMEOUT, MAX_SILENCE_TIMEOUT
from support.deadlines import assert_finished_or_refused, assert_refused_as_overload
from support.known_issues import may_miss_deadlines, raise_if_late, split_late_admissions
from support.promises import PROMISE_MS, assert_no_verdict
from support.waiting import get_time_ms, sleep_until


def assert_overload_outcome(cluster, pause_monitor, burst, timeout_ms):
    """Returns the requests of `burst` that were admitted and late, and those that were refused."""
    late, others = split_late_admissions(
        cluster, pause_monitor, burst, timeout_ms, lambda _: cluster.has_starved_device("decode/")
    )
    refused = assert_finished_or_refused(cluster, pause_monitor, others, timeout_ms)
    assert len(late) <= len(burst) / 4, late
    # A worker measures its device once a second, and admits nothing after a long pause in that.
    if not pause_monitor.has_cpu_loss(burst[0].sent_ms - 1000, max(c.end_ms for c in burst)):
        assert len(refused) < len(others)
    return late, refused


@may_miss_deadlines
@pytest.mark.parametrize("is_encoded", [False, True], ids=["while_encoding", "encoded"])
@pytest.mark.parametrize("is_pod_paused", [False, True], ids=["healthy", "pod_paused"])
def test_overload_gives_retryable_refusals_and_admitted_requests_meet_their_deadline(
    start_cluster, pause_monitor, is_pod_paused, is_encoded
):
    # Without a fault nothing may be rescued, so no loss of CPU time may cause that.
    timeouts = {} if is_pod_paused else LONG_SILENCE_TIMEOUT
    cluster = start_cluster(
        pods=2, ranks_per_pod=1, decode_workers=1, kv_bytes_per_token=256, **timeouts
    )
    # 30 s of prefill, offered at once with a 3 s deadline.
    burst = [
        cluster.start_completion(token_count=2000, timeout_ms=3000, withholds_last_byte=is_encoded)
        for _ in range(150)
    ]
    for completion in burst if is_encoded else []:
        completion.send_last_byte()
    if is_pod_paused:
        cluster.inject_fault("pause", "pod/0")

    late, refused = assert_overload_outcome(cluster, pause_monitor, burst, timeout_ms=3000)
    assert refused
    assert_refused_as_overload(pause_monitor, refused)
    reasons = {event["reason"] for event in cluster.events.find("fallback", pod="pod/0")}
    # Encoding takes 0.5 s of a CPU. Without one beside the 3 devices, that stops a rank.
    if not is_pod_paused and not is_encoded and len(os.sched_getaffinity(0)) < 4:
        reasons.discard("slow")
    # A worker rightly takes over from a rank that has lost CPU time, whatever the timeouts are.
    # default_timeouts_test.cpp requires in virtual time that this burst has no fallback at all.
    if not is_pod_paused:
        reasons.discard("deadline")
    # A pause of a CPU can cause a rescue, or leave no admitted request on pod/0.
    if pause_monitor.has_cpu_loss(burst[0].sent_ms - 1000, max(c.end_ms for c in burst)):
        assert is_pod_paused or reasons <= {"slow"}
    else:
        assert bool(reasons) == is_pod_paused
    cluster.wait_for_transfer("pod/1")
    cluster.assert_promises()
    raise_if_late(late)


@may_miss_deadlines
def test_overload_of_more_ranks_than_cpus_fails_no_accepted_request(start_cluster, pause_monitor):
    cluster = start_cluster(pods=8, ranks_per_pod=4, decode_workers=8, kv_bytes_per_token=256)
    # 80 s of prefill with a 4 s deadline. It would fit if each rank had its own CPU.
    burst = [cluster.start_completion(token_count=2000, timeout_ms=4000) for _ in range(400)]

    late, _ = assert_overload_outcome(cluster, pause_monitor, burst, timeout_ms=4000)
    cluster.assert_promises()
    raise_if_late(late)


def test_request_that_cannot_meet_its_deadline_on_an_idle_cluster_is_not_retryable(start_cluster):
    cluster = start_cluster()
    completion = cluster.start_completion(max_tokens=100, timeout_ms=500).wait_for_end()

    assert completion.status == 400
    assert "Retry-After" not in completion.headers
    cluster.events.assert_absent("admit")


def test_long_prefill_and_a_deep_queue_are_not_stalls(start_cluster, pause_monitor):
    """https://github.com/llm-d/llm-d-router/issues/2438: queueing counted as transfer time."""
    cluster = start_cluster(
        pods=1, ranks_per_pod=1, prefill_us_per_token=1000, **MAX_SILENCE_TIMEOUT
    )
    cluster.default_gateway_index = cluster.start_baseline_gateway()
    options = {"timeout_ms": DISTANT_TIMEOUT_MS}
    queued = [cluster.start_completion(token_count=50, **options) for _ in range(20)]
    five_second_prefill = cluster.start_completion(token_count=5000, **options)
    cluster.events.wait_for("prefill_start", request_id=five_second_prefill.request_id)
    queued += [cluster.start_completion(token_count=50, **options) for _ in range(10)]

    assert five_second_prefill.wait_for_end().path == "transfer"
    assert_finished_or_refused(
        cluster, pause_monitor, [*queued, five_second_prefill], timeout_ms=60_000
    )
    cluster.events.assert_absent("abandon")
    assert_no_verdict(cluster)
    cluster.assert_promises()


def test_slow_but_moving_link_is_not_a_stall(start_cluster):
    """https://github.com/llm-d/llm-d-router/issues/2438, with a link that keeps up with prefill."""
    cluster = start_cluster(pods=1, prefill_us_per_token=3000, **MAX_SILENCE_TIMEOUT)
    cluster.default_gateway_index = cluster.start_baseline_gateway()
    cluster.inject_fault("throttle_data", "pod/0", bytes_per_second=320_000)

    completion = cluster.complete_by_transfer(30_000, token_count=1000)
    assert completion.end_ms - completion.sent_ms > PROMISE_MS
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
    # The 4 ranks finish 200 prefills a second on any machine, so each kill finds requests waiting.
    prefill_us_per_token = 10 * min(4, len(os.sched_getaffinity(0)))
    cluster = start_cluster(transport=transport, prefill_us_per_token=prefill_us_per_token)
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
