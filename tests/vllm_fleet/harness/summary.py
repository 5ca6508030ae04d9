"""Formats the figures of a run."""

import math
from collections.abc import Mapping, Sequence

from harness.client import get_percentile
from harness.faults import FallbackDelays


def format_ms(time_ms: float) -> str:
    if math.isnan(time_ms):
        return "-"
    return "never" if math.isinf(time_ms) else f"{time_ms:,.0f} ms"


def format_percentiles(times_ms: Sequence[float]) -> str:
    return " / ".join(format_ms(get_percentile(times_ms, percent)) for percent in (50, 99))


def print_fallback_delays(delays_by_fault: Mapping[str, Sequence[Sequence[float]]]) -> None:
    """Each entry of a fault is a `FallbackDelays`."""
    print("\nTime until local prefill, p50 / p99:\n")
    print("| Fault | Requests | From the fault | From exposure | Until the end of the step |")
    print("|---|---|---|---|---|")
    for fault, delays in delays_by_fault.items():
        columns = ([each[index] for each in delays] for index in range(len(FallbackDelays._fields)))
        print(f"| {fault} | {len(delays)} | {' | '.join(map(format_percentiles, columns))} |")
