"""`bench` keeps a run whose traffic was sent, even if it cannot write an optional file."""

import json

import pytest

from support.waiting import wait_until
from test_stored_data import write_scenario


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
