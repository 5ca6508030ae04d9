"""A full disk under the run directory costs only log lines and events."""

import json
import subprocess

import pytest

from support.cluster import get_process_state
from support.waiting import wait_until

TRAFFIC_MS = 10_000


def mount_small_disk(mount_point, exit_stack):
    mount_point.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", mount_point]).returncode:
        pytest.skip("mounting a tmpfs needs CAP_SYS_ADMIN")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", mount_point], check=True)


def fill_disk(mount_point):
    path = mount_point / "filler"
    with pytest.raises(OSError, match="No space left"), path.open("ab") as file:
        file.write(bytes(4 << 20))


@pytest.fixture
def cluster(start_cluster, tmp_path, exit_stack):
    """A running cluster whose run directory is a full tmpfs."""
    mount_point = tmp_path / "run0"
    mount_small_disk(mount_point, exit_stack)
    cluster = start_cluster()
    assert cluster.run_directory == mount_point
    fill_disk(mount_point)
    return cluster


def test_nodes_map_no_sparse_file(cluster):
    status = (cluster.run_directory / "fault-table.bin").stat()
    assert status.st_blocks * 512 >= status.st_size
    assert cluster.start_completion().wait_for_end().is_complete


def test_fault_succeeds_although_cluster_json_cannot_be_written(cluster):
    pid = cluster.get_processes()["decode/0"]["pid"]
    cluster.inject_fault("pause", "decode/0")
    wait_until(lambda: get_process_state(pid) == "T", "the pause")


def start_bench_on_small_disk(binary, mount_point, log_path, exit_stack, requests_per_second=10):
    mount_small_disk(mount_point, exit_stack)
    traffic = {
        "requests_per_second": requests_per_second,
        "duration_ms": TRAFFIC_MS,
        "mean_input_length": 100,
    }
    scenario = {"ranks_per_pod": 8, "kv_bytes_per_token": 256, "block_bytes": 65_536}
    scenario_path, output = log_path.with_name("scenario.json"), mount_point / "output"
    scenario_path.write_text(json.dumps(scenario | {"traffic": traffic}))
    process = binary.start("bench", log_path, scenario=scenario_path, output_dir=output)
    exit_stack.callback(process.wait)
    exit_stack.callback(process.kill)
    return process


def wait_for_progress_lines(process, log_path, line_count):
    wait_until(
        lambda: log_path.read_text().count(" s  sent ") >= line_count or process.poll() is not None,
        f"{line_count} progress lines",
        timeout_s=60,
    )


def test_bench_keeps_its_record_if_the_disk_is_full_during_the_traffic(
    binary, tmp_path, exit_stack
):
    mount_point, log_path = tmp_path / "disk", tmp_path / "bench.log"
    process = start_bench_on_small_disk(binary, mount_point, log_path, exit_stack)
    wait_for_progress_lines(process, log_path, 1)
    fill_disk(mount_point)
    wait_for_progress_lines(process, log_path, 4)
    (mount_point / "filler").unlink()

    # The nodes have dropped events, which `check` reports with status 1.
    assert process.wait(timeout=120) in (0, 1), log_path.read_text()
    output = mount_point / "output"
    assert json.loads((output / "report.json").read_text())["inter_token_ms"]["count"] > 0
    samples = [json.loads(line) for line in (output / "samples.jsonl").read_text().splitlines()]
    assert samples[-1]["time_ms"] >= TRAFFIC_MS


def test_bench_keeps_its_record_if_the_disk_is_full_at_the_end(binary, tmp_path, exit_stack):
    mount_point, log_path = tmp_path / "disk", tmp_path / "bench.log"
    process = start_bench_on_small_disk(binary, mount_point, log_path, exit_stack)
    wait_for_progress_lines(process, log_path, 1)
    fill_disk(mount_point)
    # Like a log writer, this takes any space that becomes free while bench checks the outputs.
    patterns = ["output/run.json", "output/new-record-*/run.json"]
    wait_until(
        lambda: process.poll() is not None or any(any(mount_point.glob(p)) for p in patterns),
        "run.json",
        timeout_s=120,
    )
    fill_disk(mount_point)

    # If the events do not fit, the record stays in its subdirectory.
    exit_status = process.wait(timeout=120)
    log = log_path.read_text()
    assert exit_status in (0, 1) or (exit_status == 2 and "No space left on device" in log), log
    [run_path] = (mount_point / "output").rglob("run.json")
    lines = {path.stem: path.read_text().splitlines() for path in run_path.parent.glob("*.jsonl")}
    assert len(lines["requests"]) == json.loads(run_path.read_text())["request_count"]
    assert json.loads(lines["samples"][-1])["time_ms"] >= TRAFFIC_MS
    assert json.loads(lines["token_gaps"][-1])["buckets"]


def test_bench_refuses_to_start_without_space_for_its_record(binary, tmp_path, exit_stack):
    mount_point, log_path = tmp_path / "disk", tmp_path / "bench.log"
    process = start_bench_on_small_disk(
        binary, mount_point, log_path, exit_stack, requests_per_second=1000
    )
    assert process.wait(timeout=120) == 2
    assert "cannot reserve" in log_path.read_text()
    assert " s  sent " not in log_path.read_text()
