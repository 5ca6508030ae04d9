"""The files of an earlier release still open, and so does a record that a full disk cut short."""

import json
import shutil
import tomllib
from pathlib import Path

import pytest

from support.launched_cluster import DEFAULT_SETTINGS

RELEASE_DIRECTORY = Path(__file__).parent / "data" / "first_release"


@pytest.fixture
def record(tmp_path):
    """A run with a pause, a kill and a restart, as the first release recorded it."""
    return Path(shutil.copytree(RELEASE_DIRECTORY / "record", tmp_path / "record"))


def test_check_and_report_read_an_earlier_record(binary, record):
    output = binary.run("check", record).stdout
    assert "17 requests, 246 events, 3 faults" in output
    assert "2 dead verdicts" in output
    binary.run("report", record)
    report = json.loads((record / "report.json").read_text())
    assert (report["succeeded"], report["fallback_count"]) == (17, 1)
    assert (report["affected"]["count"], report["affected"]["fault_goodput"]) == (1, 1)
    assert report["false_verdict_count"] == report["promise_violation_count"] == 0


@pytest.mark.parametrize("file_name", ["events.jsonl", "samples.jsonl", "token_gaps.jsonl"])
def test_report_says_that_a_last_line_is_cut(binary, record, file_name):
    path = record / file_name
    path.write_text(path.read_text() + '{"time_ms":6300.5,"no')
    result = binary.run("report", record)
    assert any(
        file_name in line and "cut short" in line
        for line in (result.stdout + result.stderr).splitlines()
    )
    assert json.loads((record / "report.json").read_text())["succeeded"] == 17


def test_earlier_settings_start_a_cluster(start_cluster):
    path = RELEASE_DIRECTORY / "settings.toml"
    cluster = start_cluster(**dict.fromkeys(DEFAULT_SETTINGS), config=path)
    settings = json.loads((cluster.run_directory / "cluster.json").read_text())["settings"]
    stored_settings = tomllib.loads(path.read_text())
    del stored_settings["admission"]  # It selects nothing, so it is dropped.
    assert stored_settings.items() <= settings.items()
    assert cluster.start_completion().wait_for_end().is_complete


def test_earlier_scenario_runs(binary, tmp_path):
    result = binary.run_bench(
        tmp_path, json.loads((RELEASE_DIRECTORY / "scenario.json").read_text())
    )
    assert result.exit_code == 0, result.output
    faults = result.read_lines("faults.jsonl")
    assert len({fault["action"] for fault in faults if "error" not in fault}) == 10


def test_files_that_name_the_removed_ucx_transport_open(binary, record, start_cluster, tmp_path):
    run_path = record / "run.json"
    run_path.write_text(run_path.read_text().replace('"transport":"tcp"', '"transport":"ucx"'))
    assert json.loads(run_path.read_text())["settings"]["transport"] == "ucx"
    binary.run("check", record)
    binary.run("report", record)
    assert json.loads((record / "report.json").read_text())["succeeded"] == 17

    config_path = tmp_path / "settings.toml"
    config_path.write_text('transport = "ucx"\n')
    cluster = start_cluster(config=config_path)
    assert cluster.start_completion().wait_for_end().is_complete

    scenario = {"transport": "ucx", "traffic": {"duration_ms": 500, "requests_per_second": 10}}
    small_fleet = {"pods": 1, "ranks_per_pod": 1, "decode_workers": 1, "kv_bytes_per_token": 64}
    result = binary.run_bench(tmp_path, scenario | small_fleet)
    assert result.exit_code == 0, result.output
