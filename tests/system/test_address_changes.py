"""The actions that give nodes new addresses and names, reset connections or slow down compute."""

import pytest

from support.network_namespace import enter_test_network
from support.waiting import wait_until


def wait_until_ready(cluster, target):
    wait_until(lambda: cluster.get_processes().get(target, {}).get("ready"), f"{target} is ready")


@pytest.mark.parametrize("action", ["move", "replace"])
def test_every_role_serves_at_its_new_address(start_cluster, action):
    cluster = start_cluster(pods=1, decode_workers=1, enable_fault_injection=False)
    for target in ("tracker/0", "tracker/1", "tracker/2", "pod/0/rank/1", "decode/0", "gateway/0"):
        before = cluster.get_processes()[target]
        cluster.inject_fault(action, target)
        wait_until_ready(cluster, target)
        after = cluster.get_processes()[target]
        assert after["address"] != before["address"]
        assert after["admin_url"] != before["admin_url"]
        assert (after["name"] != before["name"]) == (action == "replace")
        cluster.events.wait_for("node_start", node=after["name"], pid=after["pid"])
        cluster.assert_succeeded(cluster.wait_for_transfer(cluster.get_name("pod/0")))
    [pod] = cluster.get_status()["pods"]
    assert (pod["pod"], pod["host"]) == (cluster.get_name("pod/0"), "host/0")
    assert pod["verdict"] == "healthy"


def test_a_replaced_host_has_a_new_label(start_cluster):
    cluster = start_cluster(pods_per_host=2)
    cluster.inject_fault("replace", "host/0")
    cluster.wait_for_transfer("pod/1-r1")
    assert cluster.get_status()["hosts"] == [
        {"host": "host/0-r1", "pods": ["pod/0-r1", "pod/1-r1"]}
    ]


def test_throttle_compute_multiplies_the_prefill_time(start_cluster):
    cluster = start_cluster(pods=0, decode_workers=1)
    cluster.inject_fault("throttle_compute", "decode/0", slowdown=5)
    request_id = cluster.complete(token_count=1000).request_id
    admit, first_token = (
        cluster.events.wait_for(name, request_id=request_id) for name in ("admit", "first_token")
    )
    assert first_token["time_ms"] - admit["time_ms"] >= 5 * 100


def test_a_pod_with_reset_connections_returns_once_its_lookups_do(start_cluster):
    cluster = start_cluster(pods=1)
    cluster.inject_fault("delay_lookups", "pod/0")
    cluster.wait_for_transfer("pod/0")
    cluster.inject_fault("reset_connections", "pod/0")
    cluster.events.wait_for("view", node="gateway/0", pod="pod/0", verdict="quarantined")
    assert cluster.complete().path == "local_prefill"
    cluster.inject_fault("heal", "pod/0")
    cluster.wait_for_transfer("pod/0")


def test_check_and_report_follow_moved_and_replaced_nodes(binary, tmp_path):
    steps = [
        ("replace", "pod/0"),
        ("move", "tracker/1"),
        ("replace", "decode/1"),
        ("move", "gateway/1"),
        ("move", "pod/1"),
    ]
    scenario = {
        "device": "timed",
        "gateways": 2,
        "kv_bytes_per_token": 1024,
        "block_bytes": 65_536,
        "traffic": {"requests_per_second": 30, "duration_ms": 7000, "mean_output_length": 5},
        "faults": [
            {"at_ms": 500 + 700 * index, "action": action, "target": target}
            for index, (action, target) in enumerate(steps)
        ],
    }
    result = binary.run_bench(tmp_path, scenario)
    assert result.exit_code == 0, result.output
    assert result.read_report()["false_verdict_count"] == 0
    late_requests = [line for line in result.read_lines("requests.jsonl") if line["sent_ms"] > 5000]
    assert all(request["correct"] for request in late_requests)
    assert {request["gateway"] for request in late_requests} == {0, 1}
    assert {"pod/0-r1", "pod/1"} <= {request["pod"] for request in late_requests}
    binary.run("check", result.directory)


def test_advertised_ipv6_host_may_have_brackets(start_role_cluster, exit_stack):
    exit_stack.enter_context(enter_test_network())
    cluster = start_role_cluster()
    cluster.start_pod(0, listen_host="[::1]", advertised_host="[::1]", admin_host="[::1]")
    cluster.wait_until_ready("pod/0")
    assert cluster.complete().path == "transfer"
