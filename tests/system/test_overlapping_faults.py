"""A node recovers when the last of its faults ends."""

import json
import time

import pytest

from support.waiting import wait_until


@pytest.mark.parametrize(
    ("action", "target"), [("kill", "host/0"), ("kill", "pod/0/rank/1"), ("drain", "pod/0")]
)
def test_pod_stays_down_until_its_last_kill_or_drain_ends(start_cluster, action, target):
    cluster = start_cluster(pods=2, pods_per_host=2, decode_workers=1)

    def list_faults():
        state = json.loads((cluster.run_directory / "cluster.json").read_text())
        return [(fault["action"], fault["target"]) for fault in state["faults"]]

    def is_pod_running():
        return cluster.is_running("pod/0/supervisor")

    cluster.inject_fault(action, target)
    wait_until(lambda: not is_pod_running(), "pod/0 to exit")
    if target == "host/0":
        wait_until(lambda: not cluster.is_running("pod/1/supervisor"), "pod/1 to exit")
    cluster.inject_fault("kill", "pod/0", duration_ms=100)
    wait_until(lambda: len(list_faults()) < 2, "the end of the shorter kill")

    assert list_faults() == [(action, target)]
    end_time = time.monotonic() + 3
    while time.monotonic() < end_time:
        assert not is_pod_running()
        assert cluster.is_running("pod/1/supervisor") == (target != "host/0")
        time.sleep(0.05)
    cluster.inject_fault("restart", target)
    wait_until(is_pod_running, "pod/0 to start")


def test_pod_starts_at_the_end_of_the_longer_kill(start_cluster):
    cluster = start_cluster(decode_workers=1)
    start_ms = cluster.inject_fault("kill", "pod/0", duration_ms=2000)
    cluster.inject_fault("kill", "pod/0", duration_ms=100)
    cluster.events.wait_for("node_start", start_ms + 2000, node="pod/0/rank/0")
