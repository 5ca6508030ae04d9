"""Runs the variants of one study with one seed, and prints one JSON line for each run.

usage: run_study.py KVHANDOFF WORK_DIRECTORY SEED STUDY [ENVIRONMENT,...] [VARIANT,...]
"""

import collections
import json
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

Json = dict[str, Any]
KV_BYTES = 4096
SILENT_KINDS = ["pause", "silent_kill", "partition", "freeze_data"]
# The measured requests per second of six ranks without faults, by prefill_us_per_token.
CAPACITY = {110: 22, 40: 59, 20: 115}


def create_scenario(seed: int, prefill_us: int, duration_ms: int, **settings: Any) -> Json:
    traffic = {
        "seed": seed,
        "requests_per_second": 0.8 * CAPACITY[prefill_us],
        "duration_ms": duration_ms,
        "warmup_ms": 2000,
        "mean_output_length": 20,
        "max_input_length": 16384,
        "first_token_timeout_ms": 10000,
    }
    return {
        "pods": 3,
        "ranks_per_pod": 2,
        "decode_workers": 6,
        "kv_bytes_per_token": KV_BYTES,
        "block_bytes": 65536,
        "prefill_us_per_token": prefill_us,
        "traffic": traffic | settings.pop("traffic", {}),
        "faults": [],
    } | settings


def create_fault(at_ms: int, action: str, pod: int, duration_ms: int) -> Json:
    target = {"partition": f"host/{pod}", "freeze_data": f"pod/{pod}/rank/0"}.get(
        action, f"pod/{pod}"
    )
    return {"at_ms": at_ms, "action": action, "target": target, "duration_ms": duration_ms}


def add_failures(scenario: Json, kinds: list[str], start_ms: int, interval_ms: int) -> Json:
    times = range(start_ms, scenario["traffic"]["duration_ms"] - 2500, interval_ms)
    jitter = random.Random(scenario["traffic"]["seed"])
    for index, at_ms in enumerate(times):
        fault = create_fault(
            at_ms + jitter.randrange(100), kinds[index % len(kinds)], index % 3, 2000
        )
        scenario["faults"].append(fault)
    return scenario


def add_hiccups(scenario: Json, min_ms: int, max_ms: int, interval_ms: int) -> Json:
    """Pauses a random pod once in each interval, except near a failure of that pod."""
    draw = random.Random(scenario["traffic"]["seed"])
    failures = list(scenario["faults"])
    for at_ms in range(2000, scenario["traffic"]["duration_ms"] - 1000, interval_ms):
        fault = create_fault(
            at_ms + draw.randrange(100), "pause", draw.randrange(3), draw.randint(min_ms, max_ms)
        )
        if not any(
            f["target"] == fault["target"] and -1500 < at_ms - f["at_ms"] < 3000 for f in failures
        ):
            scenario["faults"].append(fault)
    return scenario


def create_storm(seed: int, timeout_ms: int, has_bursts: bool, action: str | None) -> Json:
    traffic: Json = {"first_token_timeout_ms": timeout_ms}
    if has_bursts:
        traffic["bursts"] = {"interval_ms": 10000, "duration_ms": 700, "factor": 4}
    scenario = create_scenario(seed, 20, 24000, decode_workers=2, traffic=traffic)
    if action:
        scenario["faults"] = [
            create_fault(10000 * (pod + 1), action, pod, 2000) for pod in range(2)
        ]
    return scenario


def create_environment(name: str, seed: int) -> Json:
    bursts = {"bursts": {"interval_ms": 4000, "duration_ms": 250, "factor": 3}}
    light = {"kv_bytes_per_token": 64, "prefill_us_per_token": 0}
    environments = {
        "fault_free": lambda: create_scenario(seed, 110, 25000),
        "failures": lambda: add_failures(
            create_scenario(seed, 110, 52000), SILENT_KINDS, 3000, 4000
        ),
        "hiccups": lambda: add_hiccups(create_scenario(seed, 110, 40000), 200, 400, 2000),
        "quiet": lambda: add_failures(create_scenario(seed, 110, 50000), ["pause"], 15000, 6000),
        "saturated": lambda: create_environment("quiet", seed) | light,
        "jitter": lambda: add_hiccups(create_environment("quiet", seed), 30, 150, 500),
        "long_jitter": lambda: add_hiccups(create_environment("quiet", seed), 200, 400, 2000),
        "bursts": lambda: create_scenario(seed, 40, 20000, decode_workers=4, traffic=bursts),
        "burst_failures": lambda: add_failures(
            create_scenario(seed, 40, 44000, decode_workers=4, traffic=bursts),
            ["kill", *SILENT_KINDS],
            4000,
            4000,
        ),
        "storm": lambda: create_storm(seed, 2500, True, "silent_kill"),
        "storm_fault_free": lambda: create_storm(seed, 2500, True, None),
        "loose_storm": lambda: create_storm(seed, 10000, True, "silent_kill"),
        "pause_storm": lambda: create_storm(seed, 2500, True, "pause"),
        "tight_storm": lambda: create_storm(seed, 1200, True, "pause"),
        "tight_steady": lambda: create_storm(seed, 1200, False, None),
        "scarce_hiccups": lambda: add_hiccups(
            create_scenario(seed, 110, 40000, decode_workers=2), 200, 400, 2000
        ),
        "many_gateways": lambda: (
            create_environment("burst_failures", seed) | {"gateways": 8, "decode_workers": 6}
        ),
        "steady": lambda: create_storm(seed, 2500, False, None),
    }
    if name.startswith("capacity"):
        prefill_us, percent = (int(part) for part in name.split("_")[1:])
        rate = {"requests_per_second": 2500 / prefill_us * percent / 100}
        workers = {110: 6, 40: 4, 20: 2}[prefill_us]
        return create_scenario(seed, prefill_us, 40000, decode_workers=workers, traffic=rate)
    return environments[name]()


def limit_queue(token_count: int) -> Json:
    return {"admission": "queue-limit", "decode_pool_bytes": token_count * KV_BYTES}


def fix_timeouts(silence_ms: int, heartbeat_ms: int) -> Json:
    return {"silence_timeout_ms": silence_ms, "heartbeat_timeout_ms": heartbeat_ms}


FIXED_TIMEOUTS = [(100, 200), (150, 250), (200, 350), (300, 500), (500, 800), (800, 1200)]
STUDIES: dict[str, dict[str, Json]] = {
    "capacity": {"default": {}},
    "hedging": {
        "stall_300": {},
        "stall_150": {"silence_timeout_ms": 150},
        "hedge_300": {"hedge_delay_ms": 150},
        "hedge_1200": {"hedge_delay_ms": 150, "silence_timeout_ms": 1200},
    },
    "timeouts": {f"fixed_{pair[0]}_{pair[1]}": fix_timeouts(*pair) for pair in FIXED_TIMEOUTS}
    | {"phi": {"timeouts": "phi"}, "peak": {"timeouts": "peak"}},
    "admission": {
        "domain_loss": {},
        "domain_loss_80k": {"decode_pool_bytes": 80000 * KV_BYTES},
        "unlimited": {"admission": "queue-limit"},
    }
    | {f"limit_{count}k": limit_queue(count * 1000) for count in (40, 80, 160)},
    "placement": {
        "default": {},
        "cost_only": {"spread": "cost"},
        "check_only": {"spread": "check"},
        "no_spread": {"spread": "none"},
        "deadline_order": {"local_order": "deadline"},
    },
}


def read_lines(path: Path) -> list[Json]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def summarize_run(directory: Path, scenario: Json) -> Json:
    """Separates failures, which last 2 s, from hiccups. The report counts both as faults."""
    report = json.loads((directory / "report.json").read_text())
    events = read_lines(directory / "events.jsonl")
    faults = [f for f in read_lines(directory / "faults.jsonl") if f["action"] != "restart"]
    for fault in faults:
        fault["end_ms"] = fault["end_ms"] or 1e9
        fault["is_failure"] = fault["end_ms"] - fault["start_ms"] > 1500
    requests = {
        request["request_id"]: request for request in read_lines(directory / "requests.jsonl")
    }

    def is_near_failure(event: Json) -> bool:
        return any(
            f["is_failure"]
            and event.get("pod") in f["pods"]
            and f["start_ms"] <= event["time_ms"] <= f["end_ms"] + 1000
            for f in faults
        )

    by_name = collections.defaultdict(list)
    attempts: dict[tuple[str, int], Json] = collections.defaultdict(dict)
    for event in events:
        by_name[event["event"]].append(event)
        if "attempt" in event:
            attempts[event["request_id"], event["attempt"]].setdefault(event["event"], event)
    affected = []
    for (request_id, _), attempt in attempts.items():
        if "admit" not in attempt or "dispatch" not in attempt:
            continue
        request, dispatch = requests[request_id], attempt["dispatch"]
        end_ms = min(
            attempt[n]["time_ms"] if n in attempt else request["end_ms"]
            for n in ("transfer_end", "fallback")
        )
        for fault in faults:
            if (
                dispatch.get("pod") in fault["pods"]
                and dispatch["time_ms"] < fault["end_ms"]
                and end_ms > fault["start_ms"]
            ):
                prefill_ms = request["input_length"] * scenario["prefill_us_per_token"] / 1000
                start_ms = max(fault["start_ms"], request["sent_ms"])
                first_token_ms = request["first_token_ms"] if request["correct"] else 1e9
                delay_ms = None
                if "fallback" in attempt:
                    delay_ms = round(
                        attempt["fallback"]["time_ms"] - max(fault["start_ms"], dispatch["time_ms"])
                    )
                kind = fault["action"] if fault["is_failure"] else "hiccup"
                affected.append([kind, round(first_token_ms - start_ms - prefill_ms), delay_ms])
                break
    verdicts: list[Json] = []
    for event in by_name["verdict"]:
        if not any(
            v["pod"] == event["pod"] and event["time_ms"] - v["time_ms"] < 400 for v in verdicts
        ):
            verdicts.append(event)
    detections = []
    for fault in (f for f in faults if f["is_failure"]):
        times = [
            v["time_ms"] - fault["start_ms"]
            for v in by_name["verdict"]
            if v["pod"] in fault["pods"]
        ]
        detections.append(min((round(time) for time in times if 0 < time < 2000), default=None))
    hedges = [
        attempt for attempt in attempts.values() if "hedge" in attempt and "hedge_end" in attempt
    ]
    peak_hedge_bytes = 0
    for hedge in hedges:
        start = hedge["hedge"]
        peak_hedge_bytes = max(
            peak_hedge_bytes,
            sum(
                other["hedge"]["bytes"]
                for other in hedges
                if other["hedge"]["node"] == start["node"]
                and other["hedge"]["time_ms"] <= start["time_ms"] <= other["hedge_end"]["time_ms"]
            ),
        )
    fallbacks = by_name["fallback"]
    omitted = {"timeline", "episodes", "slowest_affected", "promises", "settings"}
    return {
        "report": {key: value for key, value in report.items() if key not in omitted},
        "violations": report["promises"] if report["promise_violation_count"] else None,
        "in_flight": [episode["transfers_in_flight"] for episode in report["episodes"]],
        "affected": affected,
        "detections": detections,
        "hiccup_count": sum(not fault["is_failure"] for fault in faults),
        "needless_verdicts": [v["verdict"] for v in verdicts if not is_near_failure(v)],
        "needless_fallbacks": collections.Counter(
            f["reason"] for f in fallbacks if not is_near_failure(f)
        ),
        "refusal_reasons": collections.Counter(event["reason"] for event in by_name["refuse"]),
        "local_tokens": sum(event["bytes"] for event in fallbacks)
        // scenario["kv_bytes_per_token"],
        "total_tokens": sum(request["input_length"] for request in requests.values()),
        "hedges": [[h["hedge_end"]["reason"], h["hedge_end"]["bytes"] // KV_BYTES] for h in hedges],
        "peak_hedge_tokens": peak_hedge_bytes // KV_BYTES,
        "late_count": sum(
            r["correct"] and r["end_ms"] > r["deadline_ms"] for r in requests.values()
        ),
    }


def run_variant(binary: str, directory: Path, scenario: Json, is_saturated: bool) -> Json:
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    scenario["faults"].sort(key=lambda fault: fault["at_ms"])
    (directory / "scenario.json").write_text(json.dumps(scenario))
    loop_count = 4 * len(os.sched_getaffinity(0)) if is_saturated else 0
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(loop_count)]
    try:
        command = [
            binary,
            "bench",
            "--scenario",
            directory / "scenario.json",
            "--output-dir",
            directory / "out",
        ]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()
    if result.returncode not in (0, 1):
        return {"error": result.stderr[-500:]}
    return summarize_run(directory / "out", scenario)


def main() -> None:
    binary, directory, seed_text, study, environments, *selection = sys.argv[1:]
    seed = int(seed_text)
    names = selection[0].split(",") if selection else list(STUDIES[study])
    for environment in environments.split(","):
        for name in names[seed % len(names) :] + names[: seed % len(names)]:
            scenario = create_environment(environment, seed) | STUDIES[study][name]
            summary = run_variant(binary, Path(directory), scenario, environment == "saturated")
            labels = {"study": study, "environment": environment, "variant": name, "seed": seed}
            print(json.dumps(labels | summary), flush=True)


if __name__ == "__main__":
    main()
