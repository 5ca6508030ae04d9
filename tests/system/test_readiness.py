"""A node passes its probes only if it can serve, so that a bad rollout stops at its first node."""

import contextlib
import http.client
import os
import secrets
import signal
import time

import pytest

from support.client import fetch_text
from support.known_issues import KnownIssueError
from support.manifests import read_container
from support.role_cluster import get_loopback_host
from support.waiting import wait_until

MANIFEST_BASE_PORT = 7100


def get_probe_status(cluster, target, path="/readyz"):
    cluster.events.wait_for("node_start", node=target)
    with contextlib.suppress(ConnectionError, http.client.HTTPException):
        return fetch_text(cluster.get_processes()[target]["admin_url"] + path)[0]
    return None


def wait_for_probe_status(cluster, target, status, path="/readyz"):
    wait_until(
        lambda: get_probe_status(cluster, target, path) == status, f"{status} at {path} of {target}"
    )


def test_decode_worker_with_an_unreachable_address_is_not_ready(start_role_cluster):
    cluster = start_role_cluster()
    cluster.wait_until_ready()
    # The worker listens only on cluster.host.
    cluster.start_decode_worker(1, advertised_host=get_loopback_host(1))
    cluster.start_decode_worker(2)
    wait_for_probe_status(cluster, "decode/2", 200)
    wait_for_probe_status(cluster, "decode/1", 200, "/healthz")
    time.sleep(1)
    wait_for_probe_status(cluster, "decode/1", 503)


@pytest.mark.parametrize("probe_name", ["livenessProbe", "readinessProbe"])
def test_pod_with_a_hung_rank_fails_the_probes_of_rank_0(start_role_cluster, probe_name):
    container = read_container("fake-model/prefill.yaml")
    probe = container[probe_name]["httpGet"]
    ports = {port["name"]: port["containerPort"] for port in container["ports"]}
    cluster = start_role_cluster()
    base_port, _ = cluster.start_pod(0, rank_count=2)
    port = base_port + ports[probe["port"]] - MANIFEST_BASE_PORT
    probe_url = f"http://{cluster.host}:{port}{probe['path']}"
    wait_for_probe_status(cluster, "pod/0/rank/0", 200)
    processes = cluster.get_processes()
    assert probe_url == processes["pod/0/rank/0"]["admin_url"] + probe["path"]
    pid = processes["pod/0/rank/1"]["pid"]

    with contextlib.ExitStack() as pause:
        pause.callback(os.kill, pid, signal.SIGCONT)
        os.kill(pid, signal.SIGSTOP)
        wait_for_probe_status(cluster, "pod/0/rank/0", 503, probe["path"])
    wait_for_probe_status(cluster, "pod/0/rank/0", 200, probe["path"])


def test_loss_of_all_trackers_leaves_the_other_nodes_ready(start_role_cluster):
    cluster = start_role_cluster()
    cluster.start_pod(0)
    cluster.wait_until_ready("pod/0")
    targets = ["decode/0", "pod/0/rank/0", "gateway/0"]
    for target in targets:
        wait_for_probe_status(cluster, target, 200)

    for tracker in cluster.get_targets("tracker/"):
        cluster.send_signal("SIGKILL", tracker)
    wait_until(
        lambda: cluster.get_metrics("decode/0")["kvhandoff_healthy_pods"] == 0, "the leases to end"
    )
    for target in targets:
        wait_for_probe_status(cluster, target, 200)


def test_first_step_of_a_rotation_keeps_a_secret_with_a_trailing_space(
    start_role_cluster, tmp_path
):
    old_path, new_path = tmp_path / "old-secret", tmp_path / "new-secret"
    old_path.write_text(f"{secrets.token_hex(32)} \n")
    new_path.write_text(f"{old_path.read_text()}{secrets.token_hex(32)}\n")
    cluster = start_role_cluster(secret_file=old_path)
    cluster.start_decode_worker(1, secret_file=new_path)
    wait_for_probe_status(cluster, "decode/1", 200)
    cluster.events.assert_absent("connection_rejected")


@pytest.mark.xfail(
    strict=True, raises=KnownIssueError, reason="a rank's readiness does not wait for gateways"
)
def test_pod_with_a_secret_that_gateways_lack_is_not_ready(start_role_cluster, tmp_path):
    old_path, both_path, new_path = (tmp_path / name for name in ("old", "both", "new"))
    old_path.write_text(f"{secrets.token_hex(32)}\n")
    new_path.write_text(f"{secrets.token_hex(32)}\n")
    both_path.write_text(old_path.read_text() + new_path.read_text())
    cluster = start_role_cluster(secret_file=both_path)
    cluster.start_gateway(1, secret_file=old_path)
    cluster.wait_until_ready()
    cluster.start_pod(0, secret_file=new_path)
    cluster.events.wait_for("view", node="gateway/1", pod="pod/0", verdict="healthy")
    cluster.events.wait_for("connection_rejected", node="gateway/1")
    assert cluster.get_metrics("gateway/1")["kvhandoff_prefill_instances"] == 0

    wait_for_probe_status(cluster, "pod/0/rank/0", 200, "/healthz")
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        if get_probe_status(cluster, "pod/0/rank/0") == 200:
            raise KnownIssueError("pod/0 is ready, although gateway/1 cannot authenticate to it")
        time.sleep(0.05)
