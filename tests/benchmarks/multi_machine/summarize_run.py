"""Prints a merged run's requests, token gaps and machine loads for each period.

summarize_run.py --record record --boundaries-s 630 690 820 840 -- machines/*
"""

import argparse
import gc
import json
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

from merge_records import read_lines

Line = dict[str, Any]


def format_quantiles(values: Iterable[float], digits: int = 0) -> str:
    """The median, p90, p99 and maximum."""
    ordered = sorted(values) or [0]
    quantiles = (ordered[int(share * (len(ordered) - 1))] for share in (0.5, 0.9, 0.99, 1))
    return "/".join(f"{value:.{digits}f}" for value in quantiles)


def print_requests(requests: list[Line], prefill_ms_per_token: float, duration_s: float) -> None:
    waits_ms = [
        request["first_token_ms"]
        - request["sent_ms"]
        - request["new_length"] * prefill_ms_per_token
        for request in requests
        if request["correct"]
    ]
    timely_share = sum(wait_ms <= 1000 for wait_ms in waits_ms) / max(1, len(requests))
    outcomes = dict(Counter(request["outcome"] for request in requests))
    print(f"  {len(requests) / duration_s:.0f} turns/s {outcomes}, {timely_share:.2%} within 1 s")
    print(f"  TTFT minus prefill, ms: {format_quantiles(waits_ms)}")
    for key in ("send_lag_ms", "max_token_gap_ms"):
        print(f"  {key}: {format_quantiles(request.get(key, 0) for request in requests)}")


def count_peak_streams(requests: list[Line], start_ms: float, end_ms: float) -> int:
    changes = sorted(
        change
        for request in requests
        if request["first_token_ms"] is not None
        for change in ((request["first_token_ms"], 1), (request["end_ms"], -1))
    )
    counts = zip(changes, accumulate(step for _, step in changes), strict=True)
    return max((count for (time_ms, _), count in counts if start_ms <= time_ms < end_ms), default=0)


def count_gaps(path: Path, boundaries_s: list[float]) -> dict[int, Counter[float]]:
    """The histogram of each period, by the index of the boundary that ends it."""
    histograms: dict[int, Counter[float]] = defaultdict(Counter)
    for line in read_lines(path):
        counts = histograms[bisect_right(boundaries_s, line["time_ms"] / 1000)]
        for gap_ms, count in line["buckets"]:
            counts[gap_ms] += count
    return histograms


def compute_gap_p99_ms(counts: Counter[float]) -> float:
    remaining_count = counts.total() * 0.99
    for gap_ms in sorted(counts):
        remaining_count -= counts[gap_ms]
        if remaining_count <= 0:
            return gap_ms
    return 0


def compute_rates(
    samples: list[Line], start_unix_ms: float, end_unix_ms: float
) -> dict[str, float]:
    """Cores, and thousands of packets or MB each second. `other` is what no node used."""
    period = [sample for sample in samples if start_unix_ms <= sample["unix_ms"] <= end_unix_ms]
    first, last = period[0], period[-1]
    totals = {key: last[key] - first[key] for key in ("busy", "steal", "disk_wait")}
    totals["other"] = totals["busy"]
    for role, seconds in last["roles"].items():
        for key, value in seconds.items():
            totals[f"{role}.{key}"] = value - first["roles"].get(role, {}).get(key, 0)
        totals["other"] -= totals[f"{role}.user"] + totals[f"{role}.kernel"]
    for name, counters in last["interfaces"].items():
        for key, scale in (("packets", 1e3), ("dropped", 1e3), ("bytes", 1e6)):
            totals[f"{name}.{key}"] = (counters[key] - first["interfaces"][name][key]) / scale
    duration_s = (last["unix_ms"] - first["unix_ms"]) / 1000
    return {key: value / duration_s for key, value in totals.items()} | {"cpus": last["cpu_count"]}


def print_machines(machines: list[list[Line]], start_unix_ms: float, end_unix_ms: float) -> None:
    rates_by_kind: dict[str, list[dict[str, float]]] = defaultdict(list)
    for samples in machines:
        if kind := "+".join(samples[-1]["roles"]):
            rates_by_kind[kind].append(compute_rates(samples, start_unix_ms, end_unix_ms))
    for kind, rates in sorted(rates_by_kind.items()):
        columns = {key: sorted(rate.get(key, 0) for rate in rates) for key in rates[0]}
        figures = (
            f"{key} {sum(values) / len(values):.2f} ({values[-1]:.2f})"
            for key, values in columns.items()
            if values[-1] >= 0.005 and not key.startswith("lo.")
        )
        print(f"  {len(rates)} {kind} machines, mean (max): {', '.join(figures)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--record", type=Path, required=True)
    parser.add_argument("--boundaries-s", type=float, nargs="+", required=True)
    parser.add_argument("machine_directories", type=Path, nargs="+")
    options = parser.parse_args()
    gc.disable()
    run = json.loads((options.record / "run.json").read_text())
    requests = list(read_lines(options.record / "requests.jsonl"))
    gap_histograms = count_gaps(options.record / "token_gaps.jsonl", options.boundaries_s)
    machines = [list(read_lines(path / "machine.jsonl")) for path in options.machine_directories]
    print("Quantiles are p50/p90/p99/max.")
    for end_index, (start_s, end_s) in enumerate(pairwise(options.boundaries_s), 1):
        start_ms, end_ms = start_s * 1000, end_s * 1000
        gap_ms = compute_gap_p99_ms(gap_histograms[end_index])
        stream_count = count_peak_streams(requests, start_ms, end_ms)
        print(f"{start_s:.0f} to {end_s:.0f} s: {stream_count} streams, gap p99 {gap_ms:.0f} ms")
        print_requests(
            [request for request in requests if start_ms <= request["sent_ms"] < end_ms],
            run["settings"]["prefill_us_per_token"] / 1000,
            end_s - start_s,
        )
        print_machines(machines, run["zero_unix_ms"] + start_ms, run["zero_unix_ms"] + end_ms)


if __name__ == "__main__":
    main()
