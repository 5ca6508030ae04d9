"""Writes a run in the format of docs/run-record.md, so that `kvhandoff check` can judge it."""

import json
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from harness.client import Completion
from harness.engine import CACHE_BYTES
from harness.fleet import TRACKER_COUNT, Fleet
from harness.processes import fetch_json, fetch_metric, get_time_ms

# The gateway's default for the first token. The responses here take far less.
DEADLINE_MS = 60_000
# The model's process, and the engine core.
RANKS_PER_POD = 2
# The nearest action of `kvhandoff fault`, and the suffix of a pod's target.
ACTIONS = {
    "kill": ("kill", ""),
    "pause": ("pause", ""),
    "pause_core": ("pause", "/rank/1"),
    "drop_data": ("freeze_data", ""),
    "slow_link": ("throttle_data", ""),
}


def describe_fault(fault: str, engine_name: str, **times_ms: float) -> dict[str, Any]:
    action, suffix = ACTIONS[fault]
    pods = [engine_name] if engine_name.startswith("pod/") else []
    target = engine_name + suffix if pods else engine_name
    return {"action": action, "target": target, "pods": pods, **times_ms}


def describe_request(completion: Completion, paths: Mapping[str, str]) -> dict[str, Any]:
    token_count = len(completion.text.replace(".", " .").split())
    is_correct = completion.outcome == "completed" and not completion.is_wrong
    retry_delay = completion.headers["Retry-After"]
    return {
        "request_id": completion.request_id,
        "input_length": completion.prompt.token_count,
        # The model may end a correct response early.
        "output_length": token_count if is_correct else completion.prompt.output_token_count,
        "sent_ms": completion.sent_ms,
        "deadline_ms": completion.sent_ms + DEADLINE_MS,
        "status": completion.status,
        "outcome": completion.outcome,
        "path": paths.get(completion.request_id),
        "pod": completion.headers["X-KV-Pod"],
        "first_token_ms": completion.first_token_ms,
        "end_ms": completion.end_ms,
        "token_count": token_count,
        "correct": is_correct,
        "wrong_output": completion.is_wrong,
        "retry_after_s": retry_delay and int(retry_delay),
        "error": completion.error,
    }


def get_final_state(fleet: Fleet, gateway_url: str) -> dict[str, Any]:
    open_count = int(fetch_metric(gateway_url, "kvhandoff_open_requests"))
    nodes = [{"node": "gateway/0", "open_request_count": open_count}]
    nodes += [
        {"node": f"tracker/{index}"}
        for index, tracker in enumerate(fleet.trackers)
        if tracker.is_running()
    ]
    for engine in fleet.engines:
        gauges = {
            "pool_used_bytes": round(engine.get_cache_usage() * CACHE_BYTES),
            "open_request_count": int(fetch_metric(engine.url, "vllm:num_requests_running"))
            + int(fetch_metric(engine.url, "vllm:num_requests_waiting")),
        }
        ranks = [f"{engine.name}/rank/{rank}" for rank in range(RANKS_PER_POD)]
        names = ranks if engine in fleet.prefill_engines else [engine.name]
        nodes += [{"node": name, **gauges} for name in names]
    pods = fetch_json(gateway_url + "/status")["pods"]
    return {
        "time_ms": get_time_ms(),
        "nodes": nodes,
        "pods": [{"pod": pod["pod"], "verdict": pod["verdict"]} for pod in pods],
    }


def write_record(
    fleet: Fleet,
    gateway_url: str,
    completions: Sequence[Completion],
    faults: Iterable[Mapping[str, Any]],
) -> None:
    """Writes into the fleet's directory. The record's zero is that of the monotonic clock."""
    final_state = get_final_state(fleet, gateway_url)
    events = fleet.read_events()
    paths = {
        event["request_id"]: event["reason"]
        for event in events
        if event["event"] == "first_token" and event["node"].startswith("decode/")
    }
    settings = {
        "pods": len(fleet.prefill_engines),
        "ranks_per_pod": RANKS_PER_POD,
        "decode_workers": len(fleet.decode_engines),
        "gateways": 1,
        "trackers": TRACKER_COUNT,
    }
    run = {"settings": settings, "request_count": len(completions), "end_ms": get_time_ms()}
    files: dict[str, Iterable[Mapping[str, Any]]] = {
        "run.json": [run],
        "final_state.json": [final_state],
        "requests.jsonl": [describe_request(completion, paths) for completion in completions],
        "events.jsonl": events,
        "faults.jsonl": faults,
    }
    for name, lines in files.items():
        (fleet.directory / name).write_text("".join(json.dumps(line) + "\n" for line in lines))
