"""Measures whether a cluster amplifies a disturbance. It prints one line of JSON for each case.

The fleet's cases need 32 cores. journal/overdue-limit.md has figures of the overload cases.
"""

import argparse
import collections
import contextlib
import json
import subprocess
import tempfile
import time
from pathlib import Path

SCALED_BYTES = {"kv_bytes_per_token": 1024, "block_bytes": 65536}
FLEET = SCALED_BYTES | {
    "pods": 64, "ranks_per_pod": 8, "pods_per_host": 4, "decode_workers": 200, "gateways": 8
}  # fmt: skip
# Each device has a core, and takes as long as one with the full-size model.
SMALL_CLUSTER = SCALED_BYTES | {
    "pods": 6, "ranks_per_pod": 2, "decode_workers": 5, "gateways": 2,
    "prefill_us_per_token": 110, "decode_step_us": 20000,
}  # fmt: skip
MEAN_INPUT_LENGTH = 2400
SMALL_CAPACITY = 12 / (MEAN_INPUT_LENGTH * 110e-6)
BUSY_PROGRAM_COUNT = 12


def create_case(cluster, rate, start_s, duration_s, faults=(), factor=1, **traffic):
    """The disturbance is `faults`, or `factor` times the rate, from `start_s` for `duration_s`."""
    phases = [(start_s, rate), (duration_s, factor * rate), (10, rate)]
    timing = {"at_ms": 1000 * start_s, "duration_ms": 1000 * duration_s}
    return cluster | {
        "traffic": {
            "phases": [{"duration_ms": 1000 * s, "requests_per_second": r} for s, r in phases],
            "max_input_length": 16384,
            "mean_output_length": 10,
            "first_token_timeout_ms": 10000,
        }
        | traffic,
        "faults": [fault | timing for fault in faults],
    }


def create_cases(fleet_capacity):
    peak_rate = 0.8 * fleet_capacity
    slow_link = {"action": "throttle_data", "target": "host/1", "bytes_per_second": 1_800_000}
    slow_links = {"action": "throttle_data", "target": "pod/*", "bytes_per_second": 3_100_000}
    slow_ranks = {"action": "throttle_compute", "target": "pod/*", "slowdown": 8}
    cases = {
        "cost": create_case(FLEET | {"decode_step_us": 0}, peak_rate, 4, 6),
        "busy_cpus": create_case(FLEET, peak_rate, 4, 10),
        "busy_cpus_slow_link": create_case(FLEET, peak_rate, 4, 10, [slow_link]),
        "fleet_overload": create_case(FLEET, fleet_capacity / 2, 4, 10, factor=6),
        "slow_links": create_case(SMALL_CLUSTER, 0.8 * SMALL_CAPACITY, 6, 6, [slow_links]),
    }
    for wait_ms in (1000, 3000):
        cases[f"slow_ranks_{wait_ms}"] = create_case(
            FLEET | {"max_queue_wait_ms": wait_ms}, 0.9 * fleet_capacity, 4, 2, [slow_ranks]
        )
    # A response of 100 tokens holds its cache for about 5.3 s.
    small_cache = SMALL_CLUSTER | {"decode_cache_tokens": 40_000}
    cache_capacity = 5 * 40_000 / (MEAN_INPUT_LENGTH + 100) / 5.3
    for factor in (3, 10):
        cases[f"prefill_overload_{factor}"] = create_case(
            SMALL_CLUSTER, SMALL_CAPACITY / 2, 3, 15, factor=2 * factor
        )
        cases[f"cache_overload_{factor}"] = create_case(
            small_cache, cache_capacity / 2, 3, 20, factor=2 * factor, mean_output_length=100
        )
    return cases


def run_bench(arguments, scenario_path, output_directory, busy_period_s):
    command = [arguments.binary, "bench", "--scenario", scenario_path, "--seed", arguments.seed]
    with subprocess.Popen(
        [*command, "--output-dir", output_directory],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    ) as bench:
        log = []
        for line in bench.stderr:
            log.append(line)
            if busy_period_s and "processes were ready" in line:
                run_busy_programs(*busy_period_s)
    return "".join(log[-3:])


def run_busy_programs(start_s, end_s):
    time.sleep(start_s)
    with contextlib.ExitStack() as programs:
        for _ in range(BUSY_PROGRAM_COUNT):
            program = programs.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            programs.callback(program.kill)
        time.sleep(end_s - start_s)


def read_lines(path, substring=""):
    with path.open() as file:
        return [json.loads(line) for line in file if substring in line]


def summarize_run(directory, start_s, end_s):
    report = json.loads((directory / "report.json").read_text())
    requests = read_lines(directory / "requests.jsonl")
    refused = [request for request in requests if request["outcome"] == "refused"]
    refusal_times = sorted(request["end_ms"] - request["sent_ms"] for request in refused)
    fallbacks = read_lines(directory / "events.jsonl", '"event":"fallback"')
    later = report["timeline"][end_s + 3 :]
    # Long prompts are refused more often, so turns are converted to the mean length.
    served_tokens = sum(
        request["input_length"]
        for request in requests
        if request["correct"] and 1000 * start_s <= request["sent_ms"] < 1000 * end_s
    )
    during = report["timeline"][start_s:end_s]
    good_share = sum(second["good"] for second in during) / max(
        sum(second["sent"] - second["refused"] for second in during), 1
    )
    names = ["request_count", "refused", "failed", "false_verdict_count", "promise_violation_count"]
    return {name: report[name] for name in names} | {
        "fallbacks": collections.Counter(event["reason"] for event in fallbacks),
        "fallback_share_3_s_after": sum(second["fallbacks"] for second in later)
        / sum(second["sent"] for second in later),
        "refusals_1_s_after": sum(request["sent_ms"] > 1000 * (end_s + 1) for request in refused),
        "refusal_p99_ms": refusal_times[len(refused) * 99 // 100] if refused else None,
        "goodput": served_tokens / MEAN_INPUT_LENGTH / (end_s - start_s) * good_share,
        "fault_goodput": report["affected"]["fault_goodput"],
        "ttft_p99_ms": report["ttft_ms"]["p99"],
        "goodput_per_cpu_second": report["goodput_per_cpu_second"],
        "cpu_ms_per_request": {
            name: round(role["cpu_ms_per_request"], 2) for name, role in report["roles"].items()
        },
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/bin/kvhandoff")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--fleet-capacity", type=float, default=4500, help="turns per second")
    parser.add_argument("cases", nargs="+", choices=create_cases(1))
    arguments = parser.parse_args()
    for name in arguments.cases:
        scenario = create_cases(arguments.fleet_capacity)[name]
        before, during, _ = (
            phase["duration_ms"] // 1000 for phase in scenario["traffic"]["phases"]
        )
        period_s = before, before + during
        with tempfile.TemporaryDirectory() as directory:
            scenario_path, output_directory = Path(directory, "case.json"), Path(directory, "run")
            scenario_path.write_text(json.dumps(scenario))
            busy_period_s = period_s if name.startswith("busy_cpus") else None
            log = run_bench(arguments, scenario_path, output_directory, busy_period_s)
            has_report = (output_directory / "report.json").exists()
            summary = summarize_run(output_directory, *period_s) if has_report else {"error": log}
        rounded = {k: round(v, 4) if isinstance(v, float) else v for k, v in summary.items()}
        print(json.dumps({"case": name} | rounded), flush=True)


if __name__ == "__main__":
    main()
