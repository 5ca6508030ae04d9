"""A cluster with `--transport rdma` under faults.

An emulated machine can cause any fallback or verdict, so each test repeats requests until the state
that it expects appears, and checks the output of all of them.
"""

import contextlib

import pytest

from support import promises
from support.launched_cluster import LaunchedCluster
from support.waiting import wait_until

TIMEOUT_S = 300
REQUEST_TIMEOUT_MS = 3_600_000
PODS = ("pod/0", "pod/1")
# The decode worker and each rank 0 have rxe0. So one stripe of each load crosses the fabric.
SETTINGS = {
    "transport": "rdma",
    "sharding": "striped",
    "decode_workers": 1,
    "trackers": 1,
    "pool_bytes": 16 << 20,
    "silence_timeout_ms": 1700,
    "heartbeat_timeout_ms": 5000,
    "max_queue_wait_ms": 60_000,
}


@pytest.fixture(scope="module")
def running_cluster(binary, tmp_path_factory):
    cluster = LaunchedCluster(binary, tmp_path_factory.mktemp("cluster") / "run", SETTINGS)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.stop)
        cluster.wait_until_ready()
        yield cluster


@pytest.fixture
def cluster(running_cluster):
    """It uses RDMA before the test and afterwards, and then has every block back."""
    wait_for_rdma_transfers(running_cluster)
    yield running_cluster
    wait_for_rdma_transfers(running_cluster)
    for completion in running_cluster.completions:
        promises.assert_correct_output(running_cluster, completion.wait_for_end())
    running_cluster.completions.clear()
    running_cluster.wait_until_idle()


def start_requests(cluster, token_count=600):
    return [cluster.start_completion(token_count, timeout_ms=REQUEST_TIMEOUT_MS) for _ in range(3)]


def get_peers(cluster):
    processes = {process["target"]: process for process in cluster.get_status()["processes"]}
    return processes["decode/0"].get("peers", [])


def wait_for_transfers(cluster):
    """Sends requests until each pod has served one."""
    pods = set()

    def have_all_pods_served():
        completions = [completion.wait_for_end() for completion in start_requests(cluster)]
        pods.update(completion.pod for completion in completions if completion.path == "transfer")
        return pods >= set(PODS)

    wait_until(have_all_pods_served, "a transfer from each pod", TIMEOUT_S)


def wait_for_rdma_transfers(cluster):
    """Sends requests until each rank has served one without a byte over TCP."""

    def has_used_only_rdma():
        before = get_peers(cluster)
        wait_for_transfers(cluster)
        after = get_peers(cluster)
        return len(before) == len(after) == 4 and all(
            new["tcp_bytes"] == old["tcp_bytes"] and new["rdma_bytes"] > old["rdma_bytes"]
            for old, new in zip(before, after, strict=True)
        )

    wait_until(has_used_only_rdma, "transfers over RDMA from each rank", TIMEOUT_S)


def test_every_pod_serves_over_tcp_during_a_fabric_outage(cluster, set_packet_loss):
    set_packet_loss(100)

    def has_failed_over():
        wait_for_transfers(cluster)
        text = cluster.binary.run("status", run_dir=cluster.run_directory).stdout
        metrics = cluster.get_metrics("decode/0")
        values = [value for name, value in metrics.items() if "peer_uses_rdma{" in name]
        return (
            "2 of 4 pairs" in text and "Loads over TCP" in text and sorted(values) == [0, 0, 1, 1]
        )

    wait_until(has_failed_over, "two ranks to use TCP", TIMEOUT_S)
    wait_for_transfers(cluster)
    assert cluster.events.find_written("rdma_failover", node="decode/0")
    set_packet_loss(0)


def test_packet_loss_and_cancellations_cause_no_wrong_output(cluster, set_packet_loss):
    set_packet_loss(3)
    for _ in range(4):
        completions = start_requests(cluster, 2500)
        cluster.events.wait_for("request", request_id=completions[0].request_id)
        completions[0].cancel()
        for completion in completions:
            completion.wait_for_end()
    set_packet_loss(0)
    assert not cluster.events.find_written("abandon", reason="checksum_mismatch")


@pytest.mark.parametrize(
    ("action", "target"),
    [
        ("pause", "pod/0"),
        ("pause", "decode/0"),
        ("freeze_data", "pod/1/rank/1"),
        ("restart", "pod/0"),
    ],
)
def test_fault_during_transfers_causes_no_wrong_output(cluster, action, target):
    completions = start_requests(cluster, 4000) + start_requests(cluster)
    cluster.inject_fault(action, target, duration_ms=None if action == "restart" else 3000)
    for completion in completions:
        completion.wait_for_end()
    assert not cluster.events.find_written("abandon", reason="checksum_mismatch")


def test_injected_corruption_reaches_a_connection_with_an_rdma_link(cluster):
    def has_detected_corruption():
        # A tracker's probe can find the corruption before a load does. The pod then gets no request
        # until the fault has ended, so each injection waits for its readmission.
        wait_for_rdma_transfers(cluster)
        cluster.inject_fault("corrupt_data", "pod/0/rank/1", duration_ms=2000)
        for completion in start_requests(cluster):
            completion.wait_for_end()
        return cluster.events.find_written("abandon", reason="checksum_mismatch")

    wait_until(has_detected_corruption, "a checksum mismatch", TIMEOUT_S)
