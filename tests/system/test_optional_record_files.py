"""`bench` keeps a run whose traffic was sent, even if it cannot write an optional file."""

import json
import socket

import pytest

from support.waiting import wait_until
from test_full_disk import mount_small_disk
from test_stored_data import assert_refused, write_fault_file, write_scenario


@pytest.mark.parametrize("file_name", ["samples.jsonl", "token_gaps.jsonl", "final_state.json"])
def test_failed_write_of_an_optional_file_loses_no_run(binary, tmp_path, exit_stack, file_name):
    output, log_path = tmp_path / "output", tmp_path / "bench.log"
    options = {"scenario": write_scenario(tmp_path, 5000), "output_dir": output}
    process = binary.start("bench", log_path, **options)
    exit_stack.callback(process.wait)
    exit_stack.callback(process.kill)
    # This is the last reservation. The cluster starts after it.
    wait_until(lambda: any(output.glob("*/final_state.json.*")), "the reserved files", 120)
    [reserved_path] = output.glob(f"*/{file_name}*")
    reserved_path.unlink()
    # Opening it fails, even for root.
    reserved_path.symlink_to(tmp_path / "absent" / file_name)

    process.wait(180)
    [run_path] = output.rglob("run.json")
    lines = run_path.with_name("requests.jsonl").read_text().splitlines()
    assert len(lines) == json.loads(run_path.read_text())["request_count"] > 0
    assert "warning: cannot open" in log_path.read_text()


def test_record_without_a_final_state_keeps_the_faults_that_bench_injected(binary, tmp_path):
    faults = [{"at_ms": 0, "action": "reset_connections", "target": "pod/0"}]
    scenario, output = write_scenario(tmp_path, 3000, faults=faults), tmp_path / "output"
    binary.run("bench", check=False, scenario=scenario, output_dir=output)
    (output / "final_state.json").unlink()
    fault_file = write_fault_file(tmp_path / "imported.jsonl")
    assert_refused(binary, output, "that bench injected", "report", output, faults=fault_file)


def test_sparse_trace_reserves_no_space_for_its_idle_time(binary, tmp_path, exit_stack):
    mount_small_disk(mount_point := tmp_path / "disk", exit_stack)
    request = {"input_length": 10, "output_length": 2}
    lines = [json.dumps(request | {"timestamp": time_ms}) + "\n" for time_ms in (0, 86_400_000)]
    (trace := tmp_path / "trace.jsonl").write_text("".join(lines))
    exit_stack.enter_context(closed_port := socket.socket())
    closed_port.bind(("127.0.0.1", 0))
    gateway = f"http://127.0.0.1:{closed_port.getsockname()[1]}"
    log_path = tmp_path / "bench.log"
    process = binary.start("bench", log_path, trace=trace, output_dir=mount_point, gateway=gateway)
    exit_stack.callback(process.wait)
    exit_stack.callback(process.kill)

    def has_reserved_space():
        assert process.poll() is None, log_path.read_text()
        return any(mount_point.glob("*/requests.jsonl.*"))

    wait_until(has_reserved_space, "the reserved files", 120)
