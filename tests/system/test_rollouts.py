"""Rolling updates, scaling and a rotation of the secret, under load and in network namespaces."""

import secrets

import pytest

from support.namespace_cluster import NamespaceCluster
from support.network_namespace import enter_test_network
from support.promises import assert_no_verdict
from support.waiting import get_time_ms, wait_until

# Each stream lasts half a second, so that every node has open requests at its SIGTERM.
MAX_TOKENS = 10
MIN_TRANSFER_SHARE = 0.9


@pytest.fixture
def cluster(binary, tmp_path, exit_stack):
    namespace = exit_stack.enter_context(enter_test_network())
    cluster = NamespaceCluster(
        binary, tmp_path / "run", namespace.name, {"shutdown_delay_ms": 1000}
    )
    exit_stack.callback(cluster.stop)
    cluster.start_all_roles()
    for pod in cluster.get_nodes("prefill"):
        cluster.wait_for_transfer(pod.name)
    return cluster


def wait_until_all_nodes_serve(cluster):
    start_ms = get_time_ms()
    for pod in cluster.get_nodes("prefill"):
        cluster.events.wait_for("transfer_end", start_ms, pod=pod.name)
    worker_count = len(cluster.get_nodes("decode"))
    for gateway in cluster.get_nodes("gateway"):
        wait_until(
            lambda name=gateway.name: (
                cluster.get_metrics(name)["kvhandoff_connected_workers"] == worker_count
            ),
            f"{gateway.name} to use {worker_count} decode workers",
        )


def assert_no_request_was_harmed(cluster, traffic):
    cluster.assert_all_succeeded()
    cluster.wait_until_idle()
    assert_no_verdict(cluster)
    paths = [completion.path for completion in traffic.completions]
    assert paths.count("transfer") >= MIN_TRANSFER_SHARE * len(paths)


def test_rolling_update_of_every_role_fails_no_request(cluster):
    first_names = {node.name for node in cluster.nodes}
    with cluster.generate_traffic(max_tokens=MAX_TOKENS) as traffic:
        cluster.replace_all_nodes()
        wait_until_all_nodes_serve(cluster)

    assert not first_names & {node.name for node in cluster.nodes}
    assert_no_request_was_harmed(cluster, traffic)


def test_scaling_up_and_down_fails_no_request(cluster):
    roles = ("prefill", "decode", "gateway")
    with cluster.generate_traffic(max_tokens=MAX_TOKENS) as traffic:
        for role in roles:
            cluster.add_node(role)
        wait_until_all_nodes_serve(cluster)
        for role in roles * 2:
            cluster.remove_node(cluster.get_nodes(role)[0])
        wait_until_all_nodes_serve(cluster)

    assert_no_request_was_harmed(cluster, traffic)
    [gateway] = cluster.get_nodes("gateway")
    assert cluster.get_metrics(gateway.name)["kvhandoff_healthy_pods"] == 1


def test_rotating_the_secret_fails_no_request(cluster):
    [old_secret], new_secret = cluster.secrets, secrets.token_hex(32)
    with cluster.generate_traffic(max_tokens=MAX_TOKENS) as traffic:
        for cluster.secrets in ([old_secret, new_secret], [new_secret]):
            cluster.replace_all_nodes()
        wait_until_all_nodes_serve(cluster)

    assert_no_request_was_harmed(cluster, traffic)
    cluster.events.assert_absent("connection_rejected")
