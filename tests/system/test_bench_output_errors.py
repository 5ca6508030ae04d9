"""`bench` loses no run because of its own progress output, or because of a later run."""

import json
import os
import subprocess

import pytest

from support.waiting import wait_until
from test_full_disk import mount_small_disk
from test_stored_data import write_scenario


def open_closed_pipe():
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    return write_descriptor


@pytest.mark.parametrize(
    "open_output",
    [lambda: os.open("/dev/full", os.O_WRONLY), open_closed_pipe],
    ids=["full disk", "closed pipe"],
)
def test_failed_progress_output_loses_no_run(binary, tmp_path, exit_stack, open_output):
    faults = [{"at_ms": 0, "action": "reset_connections", "target": "pod/0"}]
    scenario, output = write_scenario(tmp_path, 3000, faults=faults), tmp_path / "output"
    exit_stack.callback(os.close, descriptor := open_output())
    command = [binary.path, "bench", "--scenario", scenario, "--output-dir", output]
    result = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=descriptor, timeout=180)

    assert result.returncode in (0, 1)
    request_count = json.loads((output / "run.json").read_text())["request_count"]
    assert len((output / "requests.jsonl").read_text().splitlines()) == request_count > 0
    assert len((output / "faults.jsonl").read_text().splitlines()) == 1


def test_run_without_space_for_its_record_keeps_earlier_node_files(binary, tmp_path, exit_stack):
    mount_small_disk(mount_point := tmp_path / "disk", exit_stack)
    options = {"scenario": write_scenario(tmp_path, 1000), "output_dir": mount_point}
    binary.run("bench", check=False, **options)
    files = {path: path.read_bytes() for path in mount_point.glob("cluster/*/*")}
    assert files

    result = binary.run("bench", check=False, rate_scale=1000, **options)
    assert (result.returncode, "requests.jsonl" in result.stderr) == (2, True), result.stderr
    assert {path: path.read_bytes() for path in mount_point.glob("cluster/*/*")} == files


def test_record_with_unmerged_events_keeps_them_after_another_run(binary, tmp_path, exit_stack):
    output, log_path = tmp_path / "output", tmp_path / "bench.log"
    options = {"scenario": write_scenario(tmp_path, 5000), "output_dir": output}
    process = binary.start("bench", log_path, **options)
    exit_stack.callback(process.wait)
    exit_stack.callback(process.kill)
    wait_until(lambda: "processes were ready" in log_path.read_text(), "the cluster", 120)
    [event_path] = output.glob("new-record-*/cluster/events/tracker-0.jsonl")
    with event_path.open("a") as event_file:
        event_file.write("not JSON\n")
    assert process.wait(120) == 2
    binary.run("bench", check=False, scenario=write_scenario(tmp_path, 1000), output_dir=output)

    [record] = output.glob("new-record-*")
    event_path.write_text(event_path.read_text().replace("not JSON\n", ""))
    result = binary.run("report", record, check=False, events=event_path.parent)
    assert result.returncode in (0, 1), result.stderr
    assert '"finish"' in (record / "events.jsonl").read_text()
