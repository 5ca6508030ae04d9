"""Partitions and frozen data paths made by the kernel, so the program takes no part in them."""

import subprocess

import pytest

from support.network_namespace import POD_HOST, SERVING_HOST, enter_test_network
from support.promises import PROMISE_MS, assert_fell_back, assert_no_verdict
from support.waiting import get_time_ms, sleep_until

ALL_PACKETS = ""


@pytest.fixture
def network(start_role_cluster, secret_file, exit_stack):
    """A cluster whose only pod has two ranks in its own namespace, and those ranks' data ports."""
    namespace = exit_stack.enter_context(enter_test_network())
    cluster = start_role_cluster(SERVING_HOST, secret_file=secret_file)
    data_ports = cluster.start_pod(0, 2, namespace.get_command_prefix(), listen_host=POD_HOST)
    cluster.wait_until_ready("pod/0")
    cluster.complete_by_transfer()
    return cluster, namespace, data_ports


def assert_exclusion_and_recovery(cluster, namespace, completion, fault_ms, expected_verdict):
    assert_fell_back(cluster, completion, fault_ms)
    verdict = cluster.events.wait_for("verdict", pod="pod/0", verdict=expected_verdict)
    assert verdict["time_ms"] - fault_ms <= PROMISE_MS
    with cluster.generate_traffic():
        sleep_until(verdict["time_ms"] + PROMISE_MS + 500)
        cluster.events.assert_absent("transfer_start", verdict["time_ms"] + PROMISE_MS)
        cluster.events.assert_absent("readmit", verdict["time_ms"])
        namespace.restore_traffic()
        cluster.events.wait_for("transfer_end", get_time_ms())
    cluster.assert_all_succeeded()
    cluster.assert_promises()


@pytest.mark.parametrize(
    ("incoming", "outgoing"),
    [(ALL_PACKETS, ALL_PACKETS), (None, ALL_PACKETS)],
    ids=["both_directions", "only_from_the_pod"],
)
def test_partitioned_host_is_declared_dead_and_readmitted(network, incoming, outgoing):
    cluster, namespace, _ = network
    completion, _ = cluster.start_long_transfer()
    fault_ms = get_time_ms()
    namespace.drop_packets(incoming, outgoing)

    assert_exclusion_and_recovery(cluster, namespace, completion, fault_ms, "dead")


def test_blocked_data_port_is_quarantined_while_heartbeats_continue(network):
    """Reproduces https://github.com/sgl-project/sglang/issues/23342."""
    cluster, namespace, data_ports = network
    completion, prefill = cluster.start_long_transfer()
    data_port = data_ports[prefill["rank"]]
    fault_ms = get_time_ms()
    namespace.drop_packets(f"tcp dport {data_port}", f"tcp sport {data_port}")

    assert_exclusion_and_recovery(cluster, namespace, completion, fault_ms, "quarantined")
    assert_no_verdict(cluster, verdict="dead")


def test_link_that_drops_only_large_packets_is_quarantined(network):
    """As with an MTU mismatch, connections open and small messages pass, but blocks do not."""
    cluster, namespace, _ = network
    completion, _ = cluster.start_long_transfer()
    fault_ms = get_time_ms()
    namespace.drop_packets(None, "meta length > 1000")

    assert_exclusion_and_recovery(cluster, namespace, completion, fault_ms, "quarantined")
    assert_no_verdict(cluster, verdict="dead")


def test_link_with_a_long_queue_makes_no_pod_dead(network):
    cluster, namespace, _ = network
    namespace.shape_link("tbf rate 500kbit burst 2k latency 2s")
    fault_ms = get_time_ms()
    # The heartbeats wait behind this datagram for 0.8 s.
    send_datagram = f"dd if=/dev/zero bs=50000 count=1 status=none > /dev/udp/{SERVING_HOST}/9"
    subprocess.run([*namespace.get_command_prefix(), "bash", "-c", send_datagram], check=True)

    sleep_until(fault_ms + PROMISE_MS)
    assert_no_verdict(cluster, verdict="dead")
    verdicts = cluster.events.wait_for_count(1, "verdict", pod="pod/0", verdict="quarantined")
    assert verdicts[0]["time_ms"] - fault_ms <= PROMISE_MS
    namespace.shape_link("pfifo")
    cluster.wait_for_transfer("pod/0")
