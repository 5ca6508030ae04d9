"""Nodes that contradict the fleet, a planned departure, and resets at the trackers."""

import contextlib
import json
import time

from support.client import fetch_text
from support.waiting import wait_until


def is_ready(cluster, target):
    with contextlib.suppress(ConnectionRefusedError):
        return fetch_text(cluster.get_processes()[target]["admin_url"] + "/readyz")[0] == 200
    return False


def get_listed_pods(cluster):
    _, text = fetch_text(cluster.get_processes()["gateway/0"]["admin_url"] + "/status")
    return [pod["pod"] for pod in json.loads(text)["pods"]]


def test_nodes_with_another_model_get_no_work_and_log_both_values(start_role_cluster):
    cluster = start_role_cluster(kv_bytes_per_token=1024)
    cluster.start_pod(0)
    cluster.wait_until_ready("pod/0")
    cluster.start_pod(1, kv_bytes_per_token=2048)
    cluster.start_decode_worker(1, kv_bytes_per_token=2048)
    other_nodes = ["decode/1", "pod/1/rank/0"]
    for node in other_nodes:
        cluster.events.wait_for("node_start", node=node)
    time.sleep(1)

    for _ in range(20):
        completion = cluster.complete()
        cluster.assert_succeeded(completion)
        assert (completion.pod, cluster.get_decode_worker(completion)) == ("pod/0", "decode/0")
    for node in other_nodes:
        error = cluster.events.wait_for("registration_error", node=node, reason="fingerprint")
        assert "1024" in error["detail"]
        assert "2048" in error["detail"]
        assert not is_ready(cluster, node)
    assert all(is_ready(cluster, node) for node in ("decode/0", "pod/0/rank/0", "gateway/0"))


def test_drained_pod_leaves_the_view_of_the_gateway(start_cluster):
    cluster = start_cluster(pods=2)
    cluster.send_signal("SIGTERM", "pod/1/supervisor")
    cluster.events.wait_for("view", node="gateway/0", pod="pod/1", verdict="draining")
    wait_until(lambda: not cluster.is_running("pod/1/supervisor"), "the pod to exit")
    wait_until(lambda: get_listed_pods(cluster) == ["pod/0"], "the pod to leave", timeout_s=2)
    cluster.events.assert_absent("vote")


def test_resets_at_every_tracker_cause_no_vote_and_no_fallback(start_cluster):
    cluster = start_cluster(pods=3, ranks_per_pod=1, decode_workers=1)
    with cluster.generate_traffic():
        for _ in range(8):
            for tracker in cluster.get_targets("tracker/"):
                cluster.inject_fault("reset_connections", tracker)
            time.sleep(0.1)

    cluster.assert_all_succeeded()
    cluster.events.assert_absent("vote")
    assert cluster.events.wait_for_count(1, "transfer_end")
    cluster.events.assert_absent("fallback")
