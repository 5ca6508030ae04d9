"""Replays the conversations of compare.py on 64 fake pods behind 8 gateways, and kills a host.

It needs 8 CPUs, and no vLLM.
"""

import argparse
import collections
import itertools
import json
import math
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from chat.workload import APPLICATION_TOKENS, SYSTEM_PROMPT_TOKENS, generate_conversations
from harness.fleet import DEFAULT_BINARY
from harness.summary import format_percentiles

PAGE_TOKENS = 16
FAULT_MS = 55_000
# Every open conversation has a turn within this time.
WINDOW_MS = 10_000
SCENARIO = {
    "pods": 64,
    "ranks_per_pod": 1,
    "pods_per_host": 4,
    "decode_workers": 16,
    "gateways": 8,
    "kv_bytes_per_token": 256,
    "block_bytes": 65536,
    "prefill_us_per_token": 110,
    # No instance evicts anything.
    "prefix_cache_tokens": 4_000_000,
    "faults": [{"at_ms": FAULT_MS, "action": "kill", "target": "host/0"}],
}
LOST_PODS = {f"pod/{index}" for index in range(4)}

Record = dict[str, Any]


def generate_trace(seed: int, turns_per_s: float) -> Iterator[Record]:
    """Yields lines in the Qwen-Bailian format."""
    page_ids = itertools.count()

    def create_pages(token_count: int) -> list[int]:
        return list(itertools.islice(page_ids, math.ceil(token_count / PAGE_TOKENS)))

    common_pages = create_pages(SYSTEM_PROMPT_TOKENS)
    applications = collections.defaultdict(lambda: create_pages(APPLICATION_TOKENS))
    end_ms = FAULT_MS + WINDOW_MS
    for index, conversation in enumerate(generate_conversations(seed, turns_per_s, end_ms / 1000)):
        pages = common_pages + applications[conversation.application_index]
        for plan in (plan for plan in conversation.plans if plan.time_ms < end_ms):
            pages = pages + create_pages(len(plan.text.split()))
            yield {
                "parent_chat_id": index,
                "timestamp": plan.time_ms / 1000,
                "input_length": len(pages) * PAGE_TOKENS,
                "output_length": plan.output_token_count,
                "hash_ids": pages,
            }
            pages = pages + create_pages(plan.output_token_count)


def read_lines(path: Path) -> Iterator[Record]:
    with path.open() as file:
        yield from map(json.loads, file)


def print_figures(trace: list[Record], directory: Path) -> None:
    requests = list(read_lines(directory / "requests.jsonl"))
    workers = {
        event["request_id"]: event["peer"]
        for event in read_lines(directory / "events.jsonl")
        if event["event"] == "dispatch"
    }
    caches, shared_cache = collections.defaultdict(set), set()
    last_pods, times_ms = {}, collections.defaultdict(list)
    page_counts = collections.Counter()
    for request in requests:
        line = trace[request["line"] - 1]
        worker = workers.get(request["request_id"])
        instance = request["pod"] if request["path"] == "transfer" else worker
        ttft_ms = request["first_token_ms"] - request["sent_ms"] if request["correct"] else math.inf
        if request["sent_ms"] >= FAULT_MS:
            is_lost = last_pods.get(line["parent_chat_id"]) in LOST_PODS
            times_ms["the lost pods' conversations" if is_lost else "the others"].append(ttft_ms)
        else:
            if request["sent_ms"] >= FAULT_MS - WINDOW_MS:
                times_ms["all before the fault"].append(ttft_ms)
            page_counts[instance] += len(set(line["hash_ids"]) - caches[instance])
            for cache in (caches[instance], caches[worker], shared_cache):
                cache.update(line["hash_ids"])
        if request["path"] == "transfer":
            last_pods[line["parent_chat_id"]] = instance
    print(f"Computed tokens over one shared cache: {page_counts.total() / len(shared_cache):.2f}")
    imbalance = max(page_counts.values()) * SCENARIO["pods"] / page_counts.total()
    print(f"Those of the busiest instance over an equal share: {imbalance:.2f}")
    print("Paths:", dict(collections.Counter(request["path"] for request in requests)))
    for name, values in times_ms.items():
        print(f"TTFT p50 / p99 of {name}, {len(values)} turns: {format_percentiles(values)}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-dir", type=Path, required=True, help="must not exist yet")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=float, default=60, help="turns per second")
    options = parser.parse_args()
    directory = options.output_dir
    directory.mkdir(parents=True)
    trace = sorted(generate_trace(options.seed, options.rate), key=lambda line: line["timestamp"])
    (directory / "trace.jsonl").write_text("".join(json.dumps(line) + "\n" for line in trace))
    (directory / "scenario.json").write_text(json.dumps(SCENARIO))
    flags = ["--trace", "trace.jsonl", "--scenario", "scenario.json", "--output-dir", "record"]
    process = subprocess.run([options.binary.resolve(), "bench", *flags], cwd=directory)
    print_figures(trace, directory / "record")
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
