"""The tables of the comparison, pooled over every trial in its result files."""

import json
import math
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

from harness.client import get_percentile
from harness.faults import FAULTS, FallbackDelays

Results = list[dict[str, Any]]


def select_results(results: Results, **fields: object) -> Results:
    return [result for result in results if fields.items() <= result.items()]


def format_ms(time_ms: float) -> str:
    if math.isnan(time_ms):
        return "-"
    return "never" if math.isinf(time_ms) else f"{time_ms:,.0f} ms"


def format_percentiles(times_ms: Sequence[float]) -> str:
    return " / ".join(format_ms(get_percentile(times_ms, percent)) for percent in (50, 99))


def format_ttft(results: Results) -> str:
    return format_percentiles([time_ms for result in results for time_ms in result["ttft_ms"]])


def format_throughput(results: Results) -> str:
    rates = [
        sum(map(math.isfinite, result["ttft_ms"])) / result["duration_ms"] * 1000
        for result in results
    ]
    return ", ".join(f"{rate:.2f}" for rate in rates)


def format_transfers(results: Results) -> str:
    request_count = sum(len(result["ttft_ms"]) for result in results)
    return f"{sum(result['transfer_count'] for result in results)} of {request_count}"


def format_fault(results: Results, baselines: Results) -> str:
    """A request's added TTFT is relative to the same arrival in the round's trial without fault."""
    added_times_ms = [
        time_ms - baseline_ms
        for result in results
        for baseline in select_results(baselines, setup=result["setup"], round=result["round"])[:1]
        for time_ms, baseline_ms in zip(result["ttft_ms"], baseline["ttft_ms"], strict=True)
    ]
    failed_count = sum(map(math.isinf, added_times_ms))
    text = format_ms(get_percentile(added_times_ms, 99))
    return f"{text}; {failed_count} of {len(added_times_ms)} failed"


def print_fallback_delays(delays_by_fault: Mapping[str, Sequence[Sequence[float]]]) -> None:
    """Each entry of a fault is a `FallbackDelays`."""
    print("\nTime until local prefill, p50 / p99:\n")
    print("| Fault | Requests | From the fault | From exposure | Until the end of the step |")
    print("|---|---|---|---|---|")
    for fault, delays in delays_by_fault.items():
        columns = ([each[index] for each in delays] for index in range(len(FallbackDelays._fields)))
        print(f"| {fault} | {len(delays)} | {' | '.join(map(format_percentiles, columns))} |")


def print_summary(paths: Sequence[Path]) -> None:
    results = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    setups = list(dict.fromkeys(result["setup"] for result in results))
    baselines = select_results(results, kind="none")

    def print_row(title: str, format_cell: Callable[[Results], object], **fields: object) -> None:
        cells = (format_cell(select_results(results, setup=setup, **fields)) for setup in setups)
        print(f"| {title} | {' | '.join(map(str, cells))} |")

    print(f"| | {' | '.join(setups)} |\n|{'---|' * (len(setups) + 1)}")
    print_row("TTFT p50 / p99 without faults", format_ttft, kind="latency")
    print_row("Requests per second, each run", format_throughput, kind="throughput")
    print_row("Transfers without faults", format_transfers, kind="latency")
    faults = [
        {"kind": kind, "phase": phase} for kind in FAULTS for phase in ("prefill", "transfer")
    ]
    for fault in faults:
        title = "Added TTFT p99: {kind} during {phase}".format(**fault)
        print_row(title, lambda selected: format_fault(selected, baselines), **fault)
    print_row("Wrong responses", lambda selected: sum(each["wrong_count"] for each in selected))
    print_row(
        "Prefill instances that never transferred again",
        lambda selected: sum(each["restart_count"] for each in selected),
    )
    print_row("Crashes", lambda selected: sum(len(each["crashed_engines"]) for each in selected))
    print_row(
        "Blocks held after the loss of the decode instance, maximum",
        lambda selected: format_ms(max((each["held_ms"] for each in selected), default=math.nan)),
        kind="decode_loss",
    )

    print_fallback_delays(
        {
            "{kind} during {phase}".format(**fault): [
                delays
                for result in select_results(results, setup="connector_gateway", **fault)
                for delays in result["fallback_delays_ms"]
            ]
            for fault in faults
        }
    )
