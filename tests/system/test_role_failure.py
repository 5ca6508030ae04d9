"""Failures of decode workers, gateways and trackers, and planned restarts."""

from collections import Counter

import pytest

from support.client import fetch_text
from support.deadlines import assert_ended_within
from support.promises import PROMISE_MS, assert_no_verdict
from support.waiting import get_time_ms, sleep_until, wait_until

LOSS_ACTIONS = ["kill", "pause", "partition"]

pytestmark = pytest.mark.usefixtures("each_gateway_thread_count")


@pytest.mark.parametrize("action", [*LOSS_ACTIONS, "restart"])
def test_streams_of_a_lost_decode_worker_resume_without_gap_or_duplicate(start_cluster, action):
    cluster = start_cluster()
    streams = [cluster.start_completion(max_tokens=60) for _ in range(8)]
    for stream in streams:
        stream.wait_for_tokens(3)
    worker = cluster.get_decode_worker(streams[0])
    # A paused or partitioned worker returns in mid-stream, and its old attempts must be dropped.
    duration_ms = 1500 if action in ("pause", "partition") else None
    cluster.inject_fault(action, worker, duration_ms=duration_ms)

    cluster.assert_all_succeeded()
    admissions = cluster.events.wait_for_count(2, "admit", request_id=streams[0].request_id)
    assert admissions[-1]["attempt"] > 1
    assert max(stream.get_max_token_gap_ms() for stream in streams) <= PROMISE_MS
    if action == "kill":
        cluster.inject_fault("restart", worker)
    with cluster.generate_traffic():
        cluster.events.wait_for("transfer_end", get_time_ms(), node=worker)
    assert_no_verdict(cluster)
    cluster.assert_promises()


@pytest.mark.parametrize("action", ["pause", "partition"])
def test_decode_worker_lost_in_mid_transfer_leaks_no_source_block(start_cluster, action):
    cluster = start_cluster()
    completion, _ = cluster.start_long_transfer()
    cluster.inject_fault(action, cluster.get_decode_worker(completion))

    cluster.assert_all_succeeded()
    cluster.events.wait_for("release", request_id=completion.request_id, attempt=1)
    assert_no_verdict(cluster)
    cluster.assert_promises()


def test_loss_of_the_only_decode_worker_gives_retryable_errors_by_the_deadline(
    start_cluster, pause_monitor
):
    cluster = start_cluster(decode_workers=1)
    stream = cluster.start_completion(max_tokens=40, timeout_ms=4000)
    stream.wait_for_tokens(2)
    cluster.inject_fault("kill", "decode/0")

    stream.wait_for_end()
    assert isinstance(stream.error, dict), "the stream must end with an error event"
    request = cluster.events.wait_for("request", request_id=stream.request_id)
    assert round(request["deadline_ms"] - request["time_ms"]) <= 4000
    assert_ended_within(pause_monitor, stream, 4000)
    refused = cluster.start_completion().wait_for_end()
    assert refused.status == 503
    assert int(refused.headers["Retry-After"]) >= 0
    assert fetch_text(cluster.gateways[0] + "/readyz")[0] == 503
    cluster.inject_fault("restart", "decode/0")
    cluster.wait_for_transfer("pod/0")
    cluster.assert_promises()


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_client_resumes_on_another_gateway_with_last_event_id(start_cluster, action):
    cluster = start_cluster(gateways=2)
    first_part = cluster.start_completion(max_tokens=40)
    first_part.wait_for_tokens(5)
    cluster.inject_fault(action, "gateway/0")
    if action == "pause":
        first_part.cancel()
    assert not first_part.wait_for_end().is_complete

    second_part = cluster.complete(
        **first_part.body, gateway_index=1, last_event_id=first_part.last_event_id
    )
    assert first_part.text + second_part.text == cluster.model.compute_text(first_part.body)
    cluster.assert_promises()


def test_client_cannot_resume_on_another_model(start_cluster):
    first_part = start_cluster(block_bytes=1 << 16).complete(max_tokens=5)
    second_part = start_cluster(block_bytes=1 << 17).start_completion(
        **first_part.body | {"max_tokens": 10}, last_event_id=first_part.last_event_id
    )
    assert second_part.wait_for_end().status == 400
    assert second_part.error["code"] == "stream_mismatch"


@pytest.mark.parametrize(("duration_ms", "loses_workers"), [(2000, False), (6000, True)])
def test_partitioned_gateway_serves_again_afterwards(start_cluster, duration_ms, loses_workers):
    """A gateway that no instance answers doubts its own link for the first 4 s."""
    cluster = start_cluster(gateways=2)
    cluster.start_completion(max_tokens=40).wait_for_tokens(2)
    cluster.inject_fault("partition", "gateway/0", duration_ms=duration_ms)

    assert cluster.complete(gateway_index=1).path == "transfer"
    if loses_workers:
        cluster.events.wait_for("worker_lost", node="gateway/0")
    cluster.wait_for_transfer("pod/0")
    if not loses_workers:
        cluster.events.assert_absent("worker_lost")
    assert_no_verdict(cluster)
    cluster.assert_promises()


@pytest.mark.parametrize("action", LOSS_ACTIONS)
def test_loss_of_one_tracker_changes_nothing(start_cluster, action):
    cluster = start_cluster()
    with cluster.generate_traffic():
        fault_ms = cluster.inject_fault(action, "tracker/0")
        sleep_until(fault_ms + PROMISE_MS + 500)
    cluster.assert_all_succeeded()
    cluster.events.assert_absent("fallback")
    assert_no_verdict(cluster)

    pause_ms = cluster.inject_fault("pause", "pod/0")
    verdict = cluster.events.wait_for("verdict", pod="pod/0", verdict="dead")
    assert verdict["time_ms"] - pause_ms <= PROMISE_MS
    cluster.assert_promises()


@pytest.mark.parametrize("action", ["pause", "partition"])
def test_tracker_that_returns_evicts_no_healthy_pod(start_cluster, action):
    cluster = start_cluster()
    with cluster.generate_traffic():
        for tracker in cluster.get_targets("tracker/"):
            fault_ms = cluster.inject_fault(action, tracker, duration_ms=1000)
            sleep_until(fault_ms + 2500)

    cluster.assert_all_succeeded()
    assert_no_verdict(cluster)
    cluster.events.assert_absent("fallback")


@pytest.mark.parametrize("lost_count", [2, 3])
def test_loss_of_the_tracker_majority_degrades_to_local_prefill(start_cluster, lost_count):
    cluster = start_cluster()
    lost_trackers = cluster.get_targets("tracker/")[:lost_count]
    with cluster.generate_traffic():
        cluster.events.wait_for("transfer_end")
        fault_ms = cluster.send_signal("SIGKILL", *lost_trackers)
        cluster.events.wait_for("first_token", fault_ms + PROMISE_MS + 500, reason="local_prefill")
        cluster.events.assert_absent("transfer_start", fault_ms + PROMISE_MS)
        for tracker in lost_trackers:
            cluster.inject_fault("restart", tracker)
        cluster.events.wait_for("transfer_end", get_time_ms())

    cluster.assert_all_succeeded()
    assert_no_verdict(cluster)
    cluster.assert_promises()


def test_trackers_that_restart_empty_never_lease_a_dead_incarnation(start_cluster):
    cluster = start_cluster()
    cluster.wait_for_transfer("pod/0")
    old_start = cluster.events.wait_for("transfer_start", pod="pod/0")
    fault_ms = cluster.send_signal("SIGSTOP", "pod/0/rank/0")
    cluster.events.wait_for("verdict", pod="pod/0", verdict="dead")
    with cluster.generate_traffic():
        for tracker in cluster.get_targets("tracker/"):
            restart_ms = cluster.inject_fault("restart", tracker)
            cluster.events.wait_for("readmit", restart_ms, node=tracker, pod="pod/1")
        cluster.events.wait_for("transfer_end", get_time_ms(), pod="pod/1")
        cluster.events.assert_absent("readmit", fault_ms, pod="pod/0")

        resume_ms = cluster.send_signal("SIGCONT", "pod/0/rank/0")
        new_start = cluster.events.wait_for("transfer_start", resume_ms, pod="pod/0")

    assert new_start["incarnation"] > old_start["incarnation"]
    cluster.assert_all_succeeded()
    assert_no_verdict(cluster, pod="pod/1")
    cluster.assert_promises()


def drain_and_restart(cluster, process, target):
    cluster.send_signal("SIGTERM", process)
    wait_until(lambda: not cluster.is_running(process), f"{process} to exit after SIGTERM")
    return cluster.inject_fault("restart", target)


def test_rolling_restart_of_every_pod_causes_no_error_and_no_fallback(start_cluster):
    cluster = start_cluster(pods=3)
    with cluster.generate_traffic(token_count=400):
        cluster.start_long_transfer()
        for pod in ("pod/0", "pod/1", "pod/2"):
            restart_ms = drain_and_restart(cluster, f"{pod}/supervisor", pod)
            cluster.events.wait_for("transfer_end", restart_ms, pod=pod)

    cluster.assert_all_succeeded()
    cluster.events.assert_absent("fallback")
    assert_no_verdict(cluster)
    cluster.assert_promises()


def test_rolling_restart_of_every_decode_worker_interrupts_no_stream(start_cluster):
    cluster = start_cluster()
    with cluster.generate_traffic(max_tokens=10):
        cluster.events.wait_for("first_token")
        for worker in cluster.get_targets("decode/"):
            restart_ms = drain_and_restart(cluster, worker, worker)
            cluster.events.wait_for("transfer_end", restart_ms, node=worker)

    cluster.assert_all_succeeded()
    # Every further admission is a handover from a draining worker, and none follows a loss.
    admission_counts = Counter(admit["request_id"] for admit in cluster.events.find("admit"))
    admission_counts.subtract(
        hedge["request_id"]
        for hedge in cluster.events.find("hedge")
        if hedge["reason"] in ("draining", "retiring")
    )
    assert max(admission_counts.values()) == 1, admission_counts
    assert max(stream.get_max_token_gap_ms() for stream in cluster.completions) <= PROMISE_MS
    cluster.assert_promises()


def test_gateway_finishes_its_streams_after_sigterm(start_cluster):
    cluster = start_cluster()
    cluster.start_completion(max_tokens=30).wait_for_tokens(1)
    cluster.send_signal("SIGTERM", "gateway/0")

    cluster.assert_all_succeeded()
    wait_until(lambda: not cluster.is_running("gateway/0"), "gateway/0 to exit after SIGTERM")
