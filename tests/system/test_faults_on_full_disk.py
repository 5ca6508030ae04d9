"""`fault` does not depend on cluster.json, which is outdated while the disk is full."""

from pathlib import Path

import pytest

from support.client import fetch_text
from support.waiting import wait_until
from test_full_disk import fill_disk, mount_small_disk


@pytest.fixture
def cluster(start_cluster, tmp_path, exit_stack):
    mount_small_disk(mount_point := tmp_path / "run0", exit_stack)
    cluster = start_cluster()
    fill_disk(mount_point)
    return cluster


def test_graceful_restart_returns_when_the_new_process_is_ready(cluster):
    process = cluster.get_processes()["gateway/0"]
    cluster.inject_fault("graceful_restart", "gateway/0")
    assert not Path("/proc", str(process["pid"])).exists()
    assert fetch_text(process["admin_url"] + "/readyz")[0] == 200


def test_cluster_json_is_updated_when_the_disk_has_space_again(cluster):
    cluster.inject_fault("kill", "decode/0")
    assert "decode/0" in cluster.get_processes()
    pid = cluster.get_processes()["decode/0"]["pid"]
    wait_until(lambda: not Path("/proc", str(pid)).exists(), "the exit")
    # This write follows the last change to the cluster's state, and fails too.
    cluster.inject_fault("heal", "gateway/0")
    (cluster.run_directory / "filler").unlink()
    wait_until(lambda: "decode/0" not in cluster.get_processes(), "the new cluster.json")
