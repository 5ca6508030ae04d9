"""`bench` tells a user's file from a record's, even if they share the name and some fields."""

import json
import shutil

import pytest

from test_stored_data import SETTINGS, STORED_RECORD, TRACE_LINE, assert_refused

USER_FILES = {
    "requests.jsonl": {"request_id": "a", "deadline_ms": 30_000},
    "events.jsonl": {"time_ms": 5, "node": "web-1", "event": "deploy"},
    "faults.jsonl": {"action": "reboot", "applied_ms": 5},
    "samples.jsonl": {"time_ms": 5, "rss_bytes": 4096},
    "final_state.json": {"time_ms": 5},
    "token_gaps.jsonl": {"buckets": [1, 2]},
    "run.json": {"request_count": 5},
}


@pytest.mark.parametrize("file_name", USER_FILES)
def test_bench_keeps_a_file_with_some_fields_of_a_record(binary, tmp_path, file_name):
    (trace := tmp_path / "trace.jsonl").write_text(TRACE_LINE)
    (tmp_path / file_name).write_text(json.dumps(USER_FILES[file_name]) + "\n")
    message = f"{file_name} is not a file of a run record"
    assert_refused(binary, tmp_path, message, "bench", trace=trace, output_dir=tmp_path, **SETTINGS)


def test_bench_keeps_a_trace_that_was_derived_from_a_record(binary, tmp_path):
    trace = shutil.copytree(STORED_RECORD, tmp_path / "record") / "requests.jsonl"
    request = json.loads(trace.read_text().splitlines()[0])
    trace.write_text(json.dumps(request | {"timestamp": request["sent_ms"]}) + "\n")
    options = {"trace": trace, "output_dir": trace.parent, **SETTINGS}
    assert_refused(binary, trace.parent, "requests.jsonl is not a file", "bench", **options)
