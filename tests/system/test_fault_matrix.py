"""Every fault action on every kind of prefill target, under traffic, alone and overlapping."""

import pytest

from support.promises import PROMISE_MS, assert_fell_back, assert_no_verdict
from support.waiting import get_time_ms, sleep_until

ACTIONS = ["kill", "restart", "pause", "partition", "freeze_data", "throttle_data", "corrupt_data"]
SETTINGS = {"pods": 4, "pods_per_host": 2, "ranks_per_pod": 2}


def run_prefill_fault(cluster, pause_monitor, action, target_kind):
    """The fault lasts until the affected request has ended, so its end cannot end that wait."""
    options = {"bytes_per_second": 20_000} if action == "throttle_data" else {}
    with cluster.generate_traffic():
        completion, prefill = cluster.start_long_transfer()
        pod_index = int(prefill["pod"].removeprefix("pod/"))
        host_index = pod_index // SETTINGS["pods_per_host"]
        targets = {"rank": prefill["node"], "pod": prefill["pod"], "host": f"host/{host_index}"}
        fault_ms = cluster.inject_fault(action, targets[target_kind], **options)
        assert_fell_back(cluster, completion, fault_ms, pause_monitor=pause_monitor)
        if action != "throttle_data":
            verdict = cluster.events.wait_for("verdict", pod=prefill["pod"])
            assert verdict["time_ms"] - fault_ms <= PROMISE_MS
        cluster.inject_fault("restart" if action == "kill" else "heal", targets[target_kind])
        cluster.events.wait_for("transfer_end", get_time_ms(), pod=prefill["pod"])

    cluster.assert_all_succeeded()
    cluster.assert_promises()
    for other_index in range(SETTINGS["pods"]):
        is_on_host = other_index // SETTINGS["pods_per_host"] == host_index
        if other_index != pod_index and not (target_kind == "host" and is_on_host):
            assert_no_verdict(cluster, pod=f"pod/{other_index}")
    if action == "throttle_data":
        assert_no_verdict(cluster, verdict="dead")


@pytest.mark.parametrize("target_kind", ["rank", "host"])
@pytest.mark.parametrize("action", ACTIONS)
def test_rank_or_host_fault_fails_no_request_and_ends_in_recovery(
    start_cluster, pause_monitor, action, target_kind
):
    run_prefill_fault(start_cluster(**SETTINGS), pause_monitor, action, target_kind)


# test_source_failure.py restarts a pod on each transport.
@pytest.mark.parametrize("action", [action for action in ACTIONS if action != "restart"])
def test_pod_fault_fails_no_request_and_ends_in_recovery(
    start_cluster, pause_monitor, action, transport
):
    run_prefill_fault(start_cluster(**SETTINGS, transport=transport), pause_monitor, action, "pod")


def test_partition_from_one_decode_worker_does_not_evict_the_pod(start_cluster):
    cluster = start_cluster(pods=1)
    completion, _ = cluster.start_long_transfer()
    worker = cluster.get_decode_worker(completion)
    fault_ms = cluster.inject_fault("partition", "pod/0", peer=worker, duration_ms=3000)
    with cluster.generate_traffic():
        assert_fell_back(cluster, completion, fault_ms)
        other_transfer = cluster.events.wait_for("transfer_end", fault_ms + 1000)
        cluster.events.wait_for("transfer_end", fault_ms + 3000, node=worker)

    assert other_transfer["node"] != worker
    assert_no_verdict(cluster)
    cluster.assert_all_succeeded()
    cluster.assert_promises()


def test_worker_cut_off_from_the_trackers_stops_transfers_when_its_lease_ends(start_cluster):
    """The verdict cannot reach this worker, so only the lease keeps the 2 s exclusion."""
    cluster = start_cluster(pods=1, decode_workers=1)
    with cluster.generate_traffic():
        cluster.events.wait_for("transfer_end")
        for tracker in cluster.get_targets("tracker/"):
            cluster.inject_fault("partition", "decode/0", peer=tracker)
        partition_ms = get_time_ms()
        cluster.events.wait_for("fallback", partition_ms + PROMISE_MS)

    cluster.events.assert_absent("transfer_start", partition_ms + PROMISE_MS)
    cluster.assert_all_succeeded()


def test_overlapping_faults_on_every_role_give_no_wrong_output(start_cluster):
    cluster = start_cluster(pods=4, pods_per_host=2, decode_workers=3)
    with cluster.generate_traffic(max_tokens=10):
        cluster.events.wait_for("transfer_end")
        cluster.inject_fault("freeze_data", "pod/0", duration_ms=3000)
        cluster.inject_fault("pause", "pod/0/rank/1", duration_ms=1500)
        cluster.inject_fault("corrupt_data", "pod/1", duration_ms=3000)
        cluster.inject_fault("partition", "host/1", duration_ms=2000)
        cluster.inject_fault("throttle_data", "pod/2", duration_ms=3000, bytes_per_second=100_000)
        cluster.inject_fault("pause", "decode/0", duration_ms=2000)
        cluster.inject_fault("restart", "tracker/1")
        cluster.inject_fault("restart", "pod/3")
        sleep_until(get_time_ms() + 3000)
        recovery_ms = get_time_ms()
        for pod_index in range(4):
            cluster.events.wait_for("transfer_end", recovery_ms, pod=f"pod/{pod_index}")

    assert cluster.events.wait_for_count(1, "fallback")
    assert cluster.events.wait_for_count(1, "worker_lost", peer="decode/0")
    cluster.assert_all_succeeded()
    cluster.assert_promises()
