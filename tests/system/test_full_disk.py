"""A full disk under the run directory costs only log lines and events."""

import subprocess

import pytest

from support.cluster import get_process_state
from support.waiting import wait_until


@pytest.fixture
def cluster(start_cluster, tmp_path, exit_stack):
    """A running cluster whose run directory is a full tmpfs."""
    mount_point = tmp_path / "run0"
    mount_point.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", mount_point]).returncode:
        pytest.skip("mounting a tmpfs needs CAP_SYS_ADMIN")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", mount_point], check=True)
    cluster = start_cluster()
    assert cluster.run_directory == mount_point
    with pytest.raises(OSError, match="No space left"):
        (mount_point / "filler").write_bytes(bytes(4 << 20))
    return cluster


def test_nodes_map_no_sparse_file(cluster):
    status = (cluster.run_directory / "fault-table.bin").stat()
    assert status.st_blocks * 512 >= status.st_size
    assert cluster.start_completion().wait_for_end().is_complete


def test_fault_succeeds_although_cluster_json_cannot_be_written(cluster):
    pid = cluster.get_processes()["decode/0"]["pid"]
    cluster.inject_fault("pause", "decode/0")
    wait_until(lambda: get_process_state(pid) == "T", "the pause")
