"""Starting and stopping a cluster, shared fate within a pod, and `status`."""

import contextlib
import signal
import socket
from pathlib import Path

import pytest

from support.network_namespace import enter_test_network
from support.processes import get_process_state
from support.promises import PROMISE_MS
from support.waiting import get_time_ms, wait_until


def get_pids(cluster, prefix=""):
    processes = cluster.get_processes()
    return {processes[target]["pid"] for target in cluster.get_targets(prefix)}


def wait_for_exits(pids):
    wait_until(lambda: not any(map(get_process_state, pids)), f"processes {pids} to exit")


def test_cluster_json_lists_every_process_once_all_are_ready(start_cluster):
    cluster = start_cluster(pods=2, ranks_per_pod=3, decode_workers=1, gateways=2, trackers=1)
    expected_targets = {"decode/0", "gateway/0", "gateway/1", "tracker/0"} | {
        f"pod/{pod}/{process}"
        for pod in range(2)
        for process in ("supervisor", "rank/0", "rank/1", "rank/2")
    }

    assert set(cluster.get_targets()) == expected_targets
    assert len(get_pids(cluster)) == len(expected_targets)
    assert [cluster.complete(gateway_index=index).path for index in (0, 1)] == ["transfer"] * 2


def test_cluster_starts_while_connections_hold_every_ephemeral_port(start_cluster):
    with enter_test_network(), contextlib.ExitStack() as stack:
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("40000 40199")
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 5000), backlog=200))
        for _ in range(200):
            stack.enter_context(socket.create_connection(listener.getsockname()))
        cluster = start_cluster(pods=1, ranks_per_pod=1, decode_workers=1, trackers=1)

        assert cluster.complete().path == "transfer"


@pytest.mark.parametrize("signal_name", ["SIGINT", "SIGTERM", "SIGKILL"])
def test_stopping_up_leaves_no_process_even_if_some_are_paused(start_cluster, signal_name):
    cluster = start_cluster()
    cluster.inject_fault("restart", "pod/1")
    cluster.inject_fault("pause", "pod/0")
    cluster.inject_fault("pause", "decode/0")
    pids = get_pids(cluster)
    cluster.launcher.send_signal(signal.Signals[signal_name])

    assert cluster.launcher.wait(30) == (-signal.SIGKILL if signal_name == "SIGKILL" else 0)
    wait_for_exits(pids)


@pytest.mark.parametrize("process", ["rank/1", "supervisor"])
def test_exit_of_one_process_ends_its_pod_which_stays_down_until_restart(start_cluster, process):
    cluster = start_cluster()
    pids = get_pids(cluster, "pod/0/")
    kill_ms = cluster.send_signal("SIGKILL", f"pod/0/{process}")

    wait_for_exits(pids)
    assert get_time_ms() - kill_ms <= PROMISE_MS
    wait_until(lambda: not cluster.get_targets("pod/0/"), "cluster.json to drop pod/0")
    assert {cluster.complete().pod for _ in range(10)} == {"pod/1"}
    assert not cluster.get_targets("pod/0/")

    cluster.inject_fault("restart", "pod/0/rank/1")
    cluster.wait_for_transfer("pod/0")
    assert len(get_pids(cluster, "pod/0/") - pids) == len(pids)
    cluster.assert_promises()


def test_status_shows_the_verdict_and_its_evidence(start_cluster):
    cluster = start_cluster()
    cluster.inject_fault("pause", "pod/1/rank/1")
    for node in ("gateway/0", "decode/0"):
        cluster.events.wait_for("view", node=node, pod="pod/1", verdict="dead")

    pods = {pod["pod"]: pod for pod in cluster.get_status()["pods"]}
    assert (pods["pod/0"]["verdict"], pods["pod/1"]["verdict"]) == ("healthy", "dead")
    assert "rank 1" in pods["pod/1"]["evidence"]
    assert "dead" in cluster.binary.run("status", run_dir=cluster.run_directory).stdout


def test_second_up_in_the_same_run_directory_is_refused(start_cluster, binary):
    cluster = start_cluster()
    result = binary.run("up", check=False, run_dir=cluster.run_directory, port=0)

    assert result.returncode != 0
    assert str(cluster.run_directory) in result.stderr
    cluster.complete()
