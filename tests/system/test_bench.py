"""`bench`, `report` and `demo` on real processes."""

import json
import signal
import socket
import subprocess
import time

import pytest

from support.processes import get_process_state
from support.waiting import wait_until

SETTINGS = {
    "pods": 2,
    "ranks_per_pod": 2,
    "decode_workers": 2,
    "kv_bytes_per_token": 256,
    "block_bytes": 65_536,
}


def create_scenario(duration_ms, faults=(), **traffic):
    traffic = {"requests_per_second": 50, "mean_output_length": 5, **traffic}
    return {**SETTINGS, "traffic": {"duration_ms": duration_ms, **traffic}, "faults": faults}


def start_bench(binary, directory, exit_stack, scenario, **options):
    """Returns the process once it has printed its first progress line."""
    (directory / "scenario.json").write_text(json.dumps(scenario))
    log_path = directory / "bench.log"
    process = binary.start(
        "bench",
        log_path,
        scenario=directory / "scenario.json",
        output_dir=directory / "output",
        **options,
    )
    exit_stack.callback(process.wait)
    exit_stack.callback(process.kill)
    wait_until(lambda: " s  sent " in log_path.read_text(), "the first progress line")
    return process


def move_to_skewed_clock(event_path, skew_ms):
    """Rewrites an event file as if its node had run on another machine."""
    events = [json.loads(line) for line in event_path.read_text().splitlines()]
    for event in events:
        for key in event.keys() & {"time_ms", "deadline_ms", "last_progress_ms", "wall_time_ms"}:
            event[key] += skew_ms
        if "clock_id" in event:
            event["clock_id"] = "another-machine"
    event_path.write_text("".join(json.dumps(event) + "\n" for event in events))


def test_demo_reports_the_wait_and_correct_outputs(binary, tmp_path):
    result = binary.run("demo", output_dir=tmp_path)
    report = json.loads((tmp_path / "report.json").read_text())
    assert "fault: pause pod/1" in result.stderr
    assert "Every output matched the reference" in result.stdout
    assert report["affected"]["fallback_delay_ms"]["count"] > 0
    assert report["affected"]["fallback_delay_ms"]["max"] < 2000
    assert report["succeeded"] == report["request_count"]


def test_trace_replay_records_every_line(binary, tmp_path):
    trace = [
        {"timestamp": 400, "input_length": 700, "output_length": 3, "hash_ids": [1, 2]},
        {"timestamp": 0, "input_length": 131_072, "output_length": 1, "hash_ids": [1]},
        {"timestamp": 200, "input_length": 1, "output_length": 100, "timeout_ms": 10},
    ]
    result = binary.run_bench(tmp_path, SETTINGS | {"device": "timed"}, trace, time_scale=0.5)
    assert result.exit_code == 0, result.output
    rows = [
        (row["line"], row["sent_ms"], row["outcome"], row["correct"], row["path"])
        for row in result.read_lines("requests.jsonl")
    ]
    assert rows == [
        (2, 0, "completed", True, "transfer"),
        (3, 100, "rejected", False, None),
        (1, 200, "completed", True, "transfer"),
    ]
    assert result.read_lines("requests.jsonl")[0]["end_ms"] <= 30_000
    events = {event["event"] for event in result.read_lines("events.jsonl")}
    assert {"transfer_start", "release"} <= events
    assert result.read_report()["roles"]["rank"]["process_count"] == 4
    binary.run("check", result.directory)


def test_silent_kill_is_one_episode_and_the_pod_recovers(binary, tmp_path):
    fault = {"at_ms": 1000, "action": "silent_kill", "target": "pod/1", "duration_ms": 1500}
    result = binary.run_bench(tmp_path, create_scenario(6000, [fault], cancel_fraction=0.1))
    assert result.exit_code == 0, result.output
    report = result.read_report()
    (episode,) = report["episodes"]
    assert episode["kind"] == "pause supervisor + pause rank + kill rank"
    assert episode["detection_ms"] < 2000
    assert episode["recovery_to_transfer_ms"] is not None
    assert report["cancelled"] > 0
    assert report["succeeded"] + report["cancelled"] == report["request_count"]


def test_clients_avoid_a_killed_gateway(binary, tmp_path):
    fault = {"at_ms": 1000, "action": "kill", "target": "gateway/0"}
    result = binary.run_bench(tmp_path, create_scenario(2500, [fault]), gateways=2)
    assert result.exit_code == 0, result.output
    rows = result.read_lines("requests.jsonl")
    assert {row["gateway"] for row in rows if row["sent_ms"] < 1000} == {0, 1}
    assert {(row["gateway"], row["correct"]) for row in rows if row["sent_ms"] >= 1000} == {
        (1, True)
    }


def test_request_goes_to_another_gateway_if_its_connection_is_refused(
    binary, start_cluster, tmp_path
):
    cluster = start_cluster(**SETTINGS)
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        urls = f"[http://127.0.0.1:{closed.getsockname()[1]},{cluster.gateways[0]}]"
        result = binary.run_bench(tmp_path, create_scenario(500), gateway=urls)
    assert result.exit_code == 0, result.output
    rows = result.read_lines("requests.jsonl")
    assert {(row["gateway"], row["correct"]) for row in rows} == {(1, True)}


def test_baseline_must_be_the_same_traffic_without_faults(binary, tmp_path):
    scenario = create_scenario(500, [{"at_ms": 100, "action": "kill", "target": "pod/0"}])
    baseline = binary.run_bench(tmp_path, scenario, no_faults=True)
    assert baseline.read_lines("faults.jsonl") == []
    baseline_path = (baseline.directory / "report.json").rename(tmp_path / "baseline.json")
    assert binary.run_bench(tmp_path, scenario, baseline_report=baseline_path).exit_code == 0
    result = binary.run_bench(tmp_path, scenario, baseline_report=baseline_path, rate_scale=2)
    assert result.exit_code == 2
    assert "request_count" in result.output


def test_running_cluster_with_an_external_fault_and_a_skewed_clock(
    binary, tmp_path, start_cluster, exit_stack
):
    key_path = tmp_path / "key"
    key_path.write_text("test-api-key\n")
    cluster = start_cluster(**SETTINGS, prefill_us_per_token=1, api_key_file=key_path)
    process = start_bench(
        binary,
        tmp_path,
        exit_stack,
        create_scenario(4000),
        gateway=cluster.gateways[0],
        prefill_us_per_token=1,
        api_key_file=key_path,
    )
    fault = {"at_unix_ms": time.time() * 1000, "action": "pause", "target": "pod/0"}
    cluster.inject_fault("pause", "pod/0")
    assert process.wait(timeout=60) == 0
    (tmp_path / "faults.jsonl").write_text(json.dumps(fault))
    event_directory = cluster.run_directory / "events"
    cluster.stop()
    decode_paths = list(event_directory.glob("decode*.jsonl"))
    assert len(decode_paths) == 2
    for path in decode_paths:
        move_to_skewed_clock(path, 60_000)

    output = tmp_path / "output"
    binary.run("report", output, events=event_directory, faults=tmp_path / "faults.jsonl")
    report = json.loads((output / "report.json").read_text())
    assert report["promises_checked"]
    assert report["succeeded"] == report["request_count"]
    assert 0 < report["affected"]["fallback_delay_ms"]["max"] < 2000
    assert report["false_verdict_count"] == 0


def test_wrong_outputs_exit_with_1(binary, tmp_path, start_cluster):
    # At the tests' usual cost, these requests would be 3 s of prefill, and some could be refused.
    cluster = start_cluster(**SETTINGS, prefill_us_per_token=1, max_queue_wait_ms=10_000)
    # The reference is computed for another model than the cluster's.
    result = binary.run_bench(
        tmp_path, create_scenario(300), gateway=cluster.gateways[0], kv_bytes_per_token=128
    )
    assert result.exit_code == 1
    assert result.read_report()["wrong_output"] == result.read_report()["request_count"]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_bench(binary, tmp_path, exit_stack, signal_number):
    fault = {"at_ms": 0, "action": "pause", "target": "pod/0"}
    process = start_bench(binary, tmp_path, exit_stack, create_scenario(60_000, [fault]))
    [state_path] = tmp_path.glob("output/new-record-*/cluster/cluster.json")
    nodes = json.loads(state_path.read_text())["processes"]
    children = subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(process.pid)], text=True)
    pids = {node["pid"] for node in nodes} | set(map(int, children.split()))
    process.send_signal(signal_number)
    assert process.wait(timeout=10) == (130 if signal_number == signal.SIGINT else -signal_number)
    wait_until(lambda: all(get_process_state(pid) in (None, "Z") for pid in pids), "every exit")


@pytest.mark.parametrize(
    ("scenario", "trace", "expected"),
    [
        ({"podz": 1}, None, "podz"),
        ({"faults": [{"at_ms": 1, "action": "kill", "target": "pod/7"}]}, None, "faults[0]"),
        ({}, [{"timestamp": 0, "input_length": 5}], "trace.jsonl: line 1: output_length"),
    ],
)
def test_bad_files_are_rejected_before_anything_starts(binary, tmp_path, scenario, trace, expected):
    result = binary.run_bench(tmp_path, scenario, trace)
    assert result.exit_code == 2
    assert expected in result.output
    assert not result.directory.exists()
