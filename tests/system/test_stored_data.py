"""No command destroys a file that it has not replaced, or that it did not write."""

import json
import shutil
import signal
import socket
import time
from pathlib import Path

import pytest

from support.cluster import MODEL_SETTINGS
from support.command import wait_for_exit
from support.waiting import wait_until

STORED_RECORD = Path(__file__).parent / "data" / "first_release" / "record"
SETTINGS = {**MODEL_SETTINGS, "device": "timed", "pods": 1, "ranks_per_pod": 1, "decode_workers": 1}
TRAFFIC = {"requests_per_second": 20, "mean_input_length": 50, "mean_output_length": 2}
TRACE_LINE = '{"timestamp": 0, "input_length": 10, "output_length": 1}\n'


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir() if path.is_file()}


def write_scenario(directory, duration_ms, **settings):
    path = directory / "scenario.json"
    traffic = {**TRAFFIC, "duration_ms": duration_ms}
    path.write_text(json.dumps({**SETTINGS, **settings, "traffic": traffic}))
    return path


def write_fault_file(path):
    fault = {"at_unix_ms": time.time() * 1000, "action": "reset_connections", "target": "tracker/0"}
    path.write_text(json.dumps(fault) + "\n")
    return path


def assert_refused(binary, directory, message, *arguments, **options):
    """The command exits with 2 and `message`, and changes no file in `directory`."""
    files = read_files(directory)
    result = binary.run(*arguments, check=False, **options)
    assert result.returncode == 2, result.stdout + result.stderr
    assert message in result.stderr
    assert read_files(directory) == files


@pytest.fixture
def record(tmp_path):
    return Path(shutil.copytree(STORED_RECORD, tmp_path / "record"))


@pytest.fixture
def start_bench(binary, tmp_path, exit_stack):
    """A function that starts `bench`, and returns once its record is staged.

    Without `gateway`, it also waits until the cluster is ready. Each node has its event file by
    then, and `bench` handles stop signals.
    """
    log_path = tmp_path / "bench.log"

    def start(output_directory, duration_ms, **options):
        process = binary.start(
            "bench",
            log_path,
            scenario=write_scenario(tmp_path, duration_ms),
            output_dir=output_directory,
            **options,
        )
        exit_stack.callback(process.wait)
        exit_stack.callback(process.kill)
        wait_until(
            lambda: list(output_directory.glob("*/token_gaps.jsonl")), "the staged record", 120
        )
        if "gateway" not in options:
            wait_until(lambda: "processes were ready" in log_path.read_text(), "the cluster", 120)
        return process

    return start


def test_report_keeps_events_that_the_event_files_lack(binary, record, tmp_path):
    (tmp_path / "events").mkdir()
    assert_refused(binary, record, "event files lack", "report", record, events=tmp_path / "events")


def test_report_takes_the_same_event_files_again_but_no_subset(binary, tmp_path):
    output = tmp_path / "output"
    binary.run("bench", check=False, scenario=write_scenario(tmp_path, 500), output_dir=output)
    events = (output / "events.jsonl").read_text().splitlines()
    event_directory = output / "cluster" / "events"
    assert binary.run("report", output, check=False, events=event_directory).returncode != 2
    assert (
        binary.run(
            "report", output, "--events", event_directory, event_directory, check=False
        ).returncode
        != 2
    )
    assert sorted((output / "events.jsonl").read_text().splitlines()) == sorted(events)

    (event_directory / "tracker-0.jsonl").unlink()
    assert_refused(binary, output, "tracker/0", "report", output, events=event_directory)


def test_record_without_events_never_passes(binary, record, tmp_path):
    (record / "final_state.json").unlink()
    (record / "events.jsonl").write_text("")
    (tmp_path / "events").mkdir()
    assert_refused(binary, record, "no event", "report", record, events=tmp_path / "events")
    assert binary.run("report", record, check=False).returncode == 1


def test_report_keeps_the_faults_that_bench_injected(binary, record, tmp_path):
    fault_file = write_fault_file(tmp_path / "faults.jsonl")
    assert_refused(binary, record, "bench injected", "report", record, faults=fault_file)


def test_report_does_not_overwrite_its_fault_file(binary, record):
    (record / "final_state.json").unlink()
    fault_file = write_fault_file(record / "faults.jsonl")
    assert_refused(binary, record, "would be overwritten", "report", record, faults=fault_file)


def test_bench_does_not_overwrite_its_trace(binary, tmp_path):
    trace = tmp_path / "requests.jsonl"
    trace.write_text(TRACE_LINE)
    assert_refused(
        binary, tmp_path, "would be overwritten", "bench", trace=trace, output_dir=tmp_path
    )


def test_bench_that_cannot_start_keeps_the_earlier_record(binary, record, tmp_path):
    names = set(record.iterdir())
    assert_refused(
        binary, record, "absent", "bench", output_dir=record, secret_file=tmp_path / "absent"
    )
    assert set(record.iterdir()) == names


def test_running_bench_keeps_the_earlier_record_and_excludes_others(binary, record, start_bench):
    files = read_files(record)
    process = start_bench(record, 600_000)
    assert_refused(binary, record, "in use", "bench", output_dir=record)
    assert_refused(binary, record, "in use", "report", record)
    process.terminate()
    wait_for_exit(process)
    assert read_files(record) == files
    assert [path.name for path in record.iterdir() if path.is_dir()] == []


def test_finished_bench_replaces_the_earlier_record_and_reports(binary, record, tmp_path):
    binary.run("report", record)
    names = set(read_files(record))
    trace = tmp_path / "trace.jsonl"
    trace.write_text(TRACE_LINE)
    binary.run("bench", check=False, trace=trace, output_dir=record, **SETTINGS)
    assert json.loads((record / "report.json").read_text())["request_count"] == 1
    assert {path.name for path in record.iterdir()} == names | {"cluster"}


def test_file_that_appears_during_a_run_is_kept_and_so_is_the_run(tmp_path, start_bench):
    output = tmp_path / "output"
    with socket.create_server(("127.0.0.1", 0)) as gateway:
        # The run cannot end while the gateway holds its requests.
        process = start_bench(output, 500, gateway=f"http://127.0.0.1:{gateway.getsockname()[1]}")
        fault_text = write_fault_file(output / "faults.jsonl").read_text()
    wait_for_exit(process)
    assert process.returncode == 2
    assert (output / "faults.jsonl").read_text() == fault_text
    (run_file,) = output.glob("*/run.json")
    assert str(run_file.parent) in (tmp_path / "bench.log").read_text()


def test_earlier_record_stays_if_the_events_cannot_be_merged(record, start_bench):
    files = read_files(record)
    process = start_bench(record, 5000)
    [event_path] = record.glob("*/cluster/events/tracker-0.jsonl")
    with event_path.open("a") as event_file:
        event_file.write("not JSON\n")
    assert process.wait(120) == 2
    assert read_files(record) == files
    assert list(record.glob("*/requests.jsonl"))


def test_bench_fails_if_no_request_to_its_gateway_succeeds(binary, tmp_path):
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        result = binary.run_bench(
            tmp_path,
            {**SETTINGS, "traffic": {**TRAFFIC, "duration_ms": 500}},
            gateway=f"http://127.0.0.1:{closed_port.getsockname()[1]}",
        )
    assert result.exit_code == 1, result.output


def test_paths_in_a_scenario_are_relative_to_it(binary, tmp_path):
    scenario = write_scenario(tmp_path, 500, secret_file="secret")
    (tmp_path / "secret").write_text("")
    message = f"{tmp_path / 'secret'} is empty"
    assert_refused(binary, tmp_path, message, "bench", scenario=scenario, output_dir=tmp_path / "o")


def test_up_removes_only_node_files_and_only_if_it_starts(binary, start_cluster, tmp_path):
    cluster = start_cluster(**SETTINGS)
    cluster.stop()
    run_directory = cluster.run_directory
    (run_directory / "logs" / "gateway-nginx.log").write_text("the operator's log\n")
    (run_directory / "events" / "pod-7-rank-3.jsonl").write_text("")
    settings_text = (run_directory / "node-settings.toml").read_text()
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        assert_refused(
            binary, run_directory / "events", str(port), "up", run_dir=run_directory, port=port
        )
    (tmp_path / "secret").write_text("short")
    options = {"run_dir": run_directory, "port": 0, "secret_file": tmp_path / "secret"}
    assert_refused(binary, run_directory / "events", "at least 16", "up", **options)
    assert (run_directory / "node-settings.toml").read_text() == settings_text

    # The next cluster of `start_cluster` has this directory.
    run_directory = run_directory.rename(tmp_path / "run1")
    assert start_cluster(**SETTINGS).run_directory == run_directory
    assert (run_directory / "logs" / "gateway-nginx.log").exists()
    assert not (run_directory / "events" / "pod-7-rank-3.jsonl").exists()


def test_up_does_not_overwrite_a_file_that_no_cluster_wrote(binary, tmp_path):
    (tmp_path / "cluster.json").write_text('{"pods": 1}')
    assert_refused(binary, tmp_path, "would be overwritten", "up", run_dir=tmp_path, port=0)


def test_up_whose_directory_was_moved_leaves_the_next_one_alone(binary, start_cluster, tmp_path):
    old_cluster = start_cluster(**SETTINGS)
    moved_directory = old_cluster.run_directory.rename(tmp_path / "moved")
    old_cluster.run_directory.mkdir()
    for name in ("cluster.json", "control.sock"):
        (old_cluster.run_directory / name).write_text("of another cluster")
    files = read_files(old_cluster.run_directory)

    binary.run("fault", "pause", "pod/0", run_dir=moved_directory)
    assert json.loads((moved_directory / "cluster.json").read_text())["faults"]
    old_cluster.launcher.send_signal(signal.SIGTERM)
    wait_for_exit(old_cluster.launcher)
    assert read_files(old_cluster.run_directory) == files
    assert not (moved_directory / "cluster.json").exists()


@pytest.mark.parametrize(
    ("name", "text"), [("cluster.json", '{"pods": 64}'), ("node-settings.toml", "pods = 64\n")]
)
def test_up_keeps_a_users_file_where_a_cluster_has_run(binary, start_cluster, name, text):
    cluster = start_cluster(**SETTINGS)
    cluster.stop()
    run_directory = cluster.run_directory
    (run_directory / name).write_text(text)
    assert_refused(
        binary, run_directory, f"{name} is not from", "up", run_dir=run_directory, port=0
    )


def test_up_replaces_the_state_of_a_killed_cluster(start_cluster, tmp_path):
    cluster = start_cluster(**SETTINGS)
    # The next cluster of `start_cluster` has this directory.
    (run_directory := tmp_path / "run1").mkdir()
    for name in ("cluster.json", "node-settings.toml", "launcher.lock"):
        shutil.copy(cluster.run_directory / name, run_directory)
    assert start_cluster(**SETTINGS).run_directory == run_directory
