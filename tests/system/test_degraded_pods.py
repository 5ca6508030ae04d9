"""A pod that passes every probe, but delivers too slowly, loses its traffic and gets it back."""

import json

SETTINGS = {
    "device": "timed",
    "pods": 3,
    "ranks_per_pod": 2,
    "decode_workers": 3,
    "kv_bytes_per_token": 1024,
    "block_bytes": 65_536,
}


def run_bench(binary, directory, fault):
    scenario = SETTINGS | {
        "traffic": {"requests_per_second": 100, "duration_ms": 17_000, "mean_output_length": 5},
        "faults": [{"at_ms": 2000, "duration_ms": 8000, **fault}],
    }
    (directory / "scenario.json").write_text(json.dumps(scenario))
    binary.run("bench", scenario=directory / "scenario.json", output_dir=directory / "output")
    report = json.loads((directory / "output" / "report.json").read_text())
    assert report["succeeded"] == report["request_count"]
    assert report["false_verdict_count"] == 0
    return report


def test_pod_with_a_slow_link_gets_only_trials_until_it_recovers(binary, tmp_path):
    fault = {"action": "throttle_data", "target": "pod/1", "bytes_per_second": 2_000_000}
    report = run_bench(binary, tmp_path, fault)

    assert {period["pod"] for period in report["degradations"]} == {"pod/1"}
    assert report["degradations"][-1]["end_ms"] is not None
    share = report["affected"]["request_share"]
    assert share["assigned_count"] <= share["fair_count"] / 10
    assert share["recovery_ms"]["count"] == 1


def test_no_pod_is_degraded_when_all_are_slow(binary, tmp_path):
    fault = {"action": "throttle_compute", "target": "all", "slowdown": 3}
    assert run_bench(binary, tmp_path, fault)["degradations"] == []
