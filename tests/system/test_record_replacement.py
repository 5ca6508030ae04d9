"""A record, its baseline, its nodes' logs and its reports are replaced together or not at all."""

import json
import shutil
import signal
import socket

import pytest

from support.waiting import wait_until
from test_full_disk import fill_disk, mount_small_disk, wait_for_progress_lines
from test_stored_data import SETTINGS, assert_refused, write_fault_file, write_scenario

FAULTS = [{"at_ms": 0, "action": "reset_connections", "target": "pod/0"}]


def read_tree(directory):
    """Every file below `directory` that is not staged."""
    return {
        name: path.read_bytes()
        for path in directory.rglob("*")
        if path.is_file() and "new-record-" not in (name := str(path.relative_to(directory)))
    }


@pytest.fixture(scope="module")
def paired_record(binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("paired")
    scenario, output = write_scenario(directory, 500, faults=FAULTS), directory / "output"
    binary.run("bench", check=False, scenario=scenario, output_dir=output, paired=True)
    assert json.loads((output / "report.json").read_text())["sessions"]["baseline"]
    return output


@pytest.fixture
def output(paired_record, tmp_path):
    return shutil.copytree(paired_record, tmp_path / "output")


@pytest.fixture
def start_bench(binary, tmp_path, exit_stack):
    def start(output, duration_ms, cluster_count=1, **options):
        """Returns once `cluster_count` clusters have been ready."""
        scenario = write_scenario(tmp_path, duration_ms, faults=FAULTS)
        log_path = tmp_path / "bench.log"
        process = binary.start("bench", log_path, scenario=scenario, output_dir=output, **options)
        exit_stack.callback(process.wait)
        exit_stack.callback(process.kill)
        wait_until(
            lambda: log_path.read_text().count("processes were ready") >= cluster_count,
            "the cluster",
            120,
        )
        return process

    return start


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
@pytest.mark.parametrize("is_paired", [False, True])
def test_interrupted_bench_changes_no_file(output, start_bench, is_paired, signal_number):
    files = read_tree(output)
    options = {"paired": True, "cluster_count": 2} if is_paired else {}
    process = start_bench(output, 3000, **options)
    process.send_signal(signal_number)
    assert process.wait(60) in (130, -signal.SIGKILL)
    assert read_tree(output) == files


def test_finished_bench_replaces_every_part_and_keeps_other_files(binary, output, tmp_path):
    user_names = ["notes.txt", "cluster/logs/nginx.log", "no-faults/notes.txt"]
    for name in [*user_names, "cluster/events/decode-9.jsonl"]:
        (output / name).write_text("earlier")
    files = read_tree(output)
    scenario = write_scenario(tmp_path, 500, faults=FAULTS)
    binary.run("bench", check=False, scenario=scenario, output_dir=output, paired=True)

    new_files = read_tree(output)
    assert set(files) - set(new_files) == {"cluster/events/decode-9.jsonl"}
    assert all(new_files[name] == b"earlier" for name in user_names)
    for name in ("run.json", "report.json", "cluster/events/gateway-0.jsonl"):
        assert new_files[name] != files[name]
        assert new_files[f"no-faults/{name}"] != files[f"no-faults/{name}"]
    assert not list(output.glob("new-record-*"))


def test_bench_keeps_the_directory_of_a_running_cluster(binary, start_cluster, tmp_path):
    cluster = start_cluster(**SETTINGS)
    (output := tmp_path / "output").mkdir()
    (output / "cluster").symlink_to(cluster.run_directory)
    assert_refused(binary, output, "in use by another cluster", "bench", output_dir=output)


def test_mistyped_gateway_keeps_the_earlier_record(binary, output, tmp_path):
    files = read_tree(output)
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        gateway = f"http://127.0.0.1:{closed_port.getsockname()[1]}"
        scenario = write_scenario(tmp_path, 500)
        result = binary.run(
            "bench", check=False, scenario=scenario, output_dir=output, gateway=gateway
        )
    [staged_record] = output.glob("new-record-*")
    assert (result.returncode, str(staged_record) in result.stderr) == (1, True)
    assert read_tree(output) == files


def test_lost_events_keep_the_earlier_record(paired_record, start_bench, tmp_path, exit_stack):
    mount_small_disk(mount_point := tmp_path / "disk", exit_stack)
    output = shutil.copytree(paired_record, mount_point / "output")
    files, log_path = read_tree(output), tmp_path / "bench.log"
    process = start_bench(output, 6000)
    fill_disk(mount_point)
    wait_for_progress_lines(process, log_path, 3)
    (mount_point / "filler").unlink()

    assert process.wait(120) == 1
    assert "full or slow disk" in log_path.read_text()
    assert read_tree(output) == files
    assert list(output.glob("new-record-*/report.json"))


@pytest.mark.parametrize("names_baseline", [True, False], ids=["present", "earlier version"])
def test_report_keeps_the_paired_figures(binary, output, names_baseline):
    report = json.loads((output / "report.json").read_text())
    if not names_baseline:
        report.pop("baseline_zero_unix_ms", None)
        (output / "report.json").write_text(json.dumps(report))
    binary.run("report", output, check=False)
    sessions = json.loads((output / "report.json").read_text())["sessions"]
    assert sessions["baseline"] == report["sessions"]["baseline"]


def test_report_refuses_to_drop_or_exchange_its_baseline(binary, output):
    run_path = output / "no-faults" / "run.json"
    run = json.loads(run_path.read_text())
    run_path.write_text(json.dumps(run | {"zero_unix_ms": run["zero_unix_ms"] + 60_000}))
    assert_refused(binary, output, "--baseline-report", "report", output)
    shutil.rmtree(output / "no-faults")
    assert_refused(binary, output, "--baseline-report", "report", output)


def test_report_with_bad_events_imports_no_faults(binary, output, tmp_path):
    (output / "faults.jsonl").write_text("")
    (tmp_path / "events").mkdir()
    options = {"faults": write_fault_file(tmp_path / "faults"), "events": tmp_path / "events"}
    assert_refused(binary, output, "event files lack", "report", output, **options)
