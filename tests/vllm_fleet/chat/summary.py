"""Prints Markdown tables, pooled over every trial in the result files."""

import collections
import functools
import json
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path

from chat.figures import (
    Record,
    TurnFigures,
    count_false_exclusions,
    list_all_turns,
    list_measured_turns,
)
from harness.client import get_percentile

TTFT_LIMIT_MS = 1000
TOKEN_GAP_LIMIT_MS = 100
FAULT_BUDGETS_MS = (500, 1000)
PAIRED_WAIT_LIMIT_MS = 1000
TIMELINE_SPANS = (
    ("sent", "admit"),
    ("sent", "prefill_start"),
    ("prefill_start", "prefill_end"),
    ("prefill_end", "transfer_end"),
    ("prefill_end", "token_1"),
    ("prefill_end", "token_2"),
    ("fallback", "token_1"),
)

Row = dict[str, object]


def format_times(times_ms: Iterable[float]) -> str:
    """Returns the median and the 99th percentile of the values that are not NaN."""
    values = [time_ms for time_ms in times_ms if not math.isnan(time_ms)]
    return "; ".join(f"{get_percentile(values, p):,.0f}" for p in (50, 99)) if values else "-"


def format_share(flags: Sequence[bool]) -> str:
    return f"{sum(flags) / len(flags):.1%}" if flags else "-"


def is_good(turn: TurnFigures) -> bool:
    return (
        turn.get_decode_ttft_ms() <= TTFT_LIMIT_MS
        and turn.record["gap_p99_ms"] <= TOKEN_GAP_LIMIT_MS
    )


def describe_errors(trials: Sequence[Record]) -> Row:
    turns = [turn for trial in trials for turn in list_all_turns(trial)]
    outcomes = collections.Counter(turn.record["outcome"] for turn in turns)
    return {
        "Turns": len(turns),
        "Refused": outcomes["refused"],
        "Failed": len(turns) - outcomes["completed"] - outcomes["refused"],
        "Wrong": sum(turn.is_wrong() for turn in turns),
        "Largest error": f"{max(turn.record['logprob_error'] for turn in turns):.1e}",
        "Retries": sum(turn.record["retry_count"] for turn in turns),
        "Crashes": sum(len(trial["crashed_engines"]) for trial in trials),
        "False exclusions": sum(map(count_false_exclusions, trials)),
    }


def describe_load(trials: Sequence[Record]) -> Row:
    turns = list_measured_turns(*trials)
    duration_s = sum(trial["duration_s"] for trial in trials)
    rates = [sum(map(is_good, list_measured_turns(each))) / each["duration_s"] for each in trials]
    all_turns = [turn for trial in trials for turn in list_all_turns(trial)]
    computed_tokens = sum(trial.get("computed_tokens", math.nan) for trial in trials)
    prompt_tokens = sum(turn.record["prompt_tokens"] for turn in all_turns)
    cached_token_counts = (
        sum(turn.cached_prompt_tokens for turn in all_turns),
        sum(turn.cached_tokens for turn in all_turns),
    )
    good_rate = sum(map(is_good, turns)) / duration_s
    return {
        "Runs": len(trials),
        "Turns/s": f"{len(turns) / duration_s:.2f}",
        "Good turns/s": f"{good_rate:.2f} ({min(rates):.2f}-{max(rates):.2f})",
        "Good": format_share(list(map(is_good, turns))),
        "Extra wait within 500 ms; 1 s": "; ".join(
            format_share([turn.get_extra_wait_ms() <= budget_ms for turn in turns])
            for budget_ms in FAULT_BUDGETS_MS
        ),
        "First turns' TTFT": format_times(t.get_ttft_ms() for t in turns if t.index == 0),
        "Later turns' TTFT": format_times(t.get_ttft_ms() for t in turns if t.index > 0),
        "Their decode TTFT": format_times(t.get_decode_ttft_ms() for t in turns if t.index > 0),
        "Median gap": format_times(turn.record["gap_p50_ms"] for turn in turns),
        "p99 gap": format_times(turn.record["gap_p99_ms"] for turn in turns),
        "Computed tokens over one cache of prompts; with answers": "; ".join(
            f"{computed_tokens / (prompt_tokens - count):.2f}" for count in cached_token_counts
        ),
    }


def describe_timeline(trials: Sequence[Record]) -> Row:
    turns = list_measured_turns(*trials)
    are_local = ["transfer_end" not in turn.record["event_times_ms"] for turn in turns]
    return {"Local prefill": format_share(are_local)} | {
        f"{begin} to {end}": format_times(t.get_time_ms(end) - t.get_time_ms(begin) for t in turns)
        for begin, end in TIMELINE_SPANS
    }


def describe_faults(trials: Sequence[Record]) -> Row:
    turns = [turn for turn in list_measured_turns(*trials) if turn.list_concurrent_faults()]
    affected = [turn for turn in turns if turn.find_fault()]
    added_times_ms = [turn.get_added_ttft_ms() for turn in affected]
    return {
        "Faults": sum(len(trial["faults"]) for trial in trials),
        "Affected": len(affected),
        "Failed": sum(not turn.is_correct() for turn in affected),
        **{
            f"Within {budget_ms} ms": format_share([each <= budget_ms for each in added_times_ms])
            for budget_ms in FAULT_BUDGETS_MS
        },
        "The same, whole prompt": "; ".join(
            format_share([turn.get_cold_added_ttft_ms() <= budget_ms for turn in affected])
            for budget_ms in FAULT_BUDGETS_MS
        ),
        "Added TTFT": format_times(added_times_ms),
        "Extra wait": format_times(turn.get_extra_wait_ms() for turn in affected),
        "Until the rescue": format_times(
            turn.get_departure_ms() - turn.get_exposure_ms() for turn in affected
        ),
        "Bystanders' TTFT": format_times(t.get_ttft_ms() for t in turns if not t.find_fault()),
    }


def describe_next_turns(trials: Sequence[Record]) -> Row:
    turns = [turn for turn in list_measured_turns(*trials) if turn.has_lost_its_pod()]
    return {
        "Next turns of a lost pod": len(turns),
        "Their decode TTFT": format_times(turn.get_decode_ttft_ms() for turn in turns),
        "Extra wait": format_times(turn.get_extra_wait_ms() for turn in turns),
        "Within 1 s": format_share([turn.get_extra_wait_ms() <= TTFT_LIMIT_MS for turn in turns]),
    }


def describe_sessions(baseline: Mapping[object, TurnFigures], trials: Sequence[Record]) -> Row:
    """`baseline` has the correct turns of the trials without faults, by their pair keys."""
    waits_ms: dict[bool, list[float]] = {True: [], False: []}
    for turn in list_measured_turns(*trials):
        if pair := baseline.get(turn.get_pair_key()):
            is_affected = turn.has_lost_its_pod() or turn.find_fault() is not None
            waits_ms[is_affected].append(turn.get_decode_ttft_ms() - pair.get_decode_ttft_ms())
    shares = {
        is_affected: format_share([wait_ms <= PAIRED_WAIT_LIMIT_MS for wait_ms in values])
        for is_affected, values in waits_ms.items()
    }
    return {
        "Affected": len(waits_ms[True]),
        "Session goodput": shares[True],
        "Paired wait": format_times(waits_ms[True]),
        "Other turns": len(waits_ms[False]),
        "Within 1 s": shares[False],
        "Their paired wait": format_times(waits_ms[False]),
    }


def print_table(
    trials: Iterable[Record], keys: Sequence[str], describe: Callable[[Sequence[Record]], Row]
) -> None:
    """Prints one row for each combination of the values of `keys`."""
    groups = collections.defaultdict(list)
    for trial in trials:
        groups[tuple(trial[key] for key in keys)].append(trial)
    for index, values in enumerate(sorted(groups)):
        row = dict(zip(keys, values, strict=True)) | describe(groups[values])
        if index == 0:
            print(f"\n| {' | '.join(row)} |\n|{'---|' * len(row)}")
        print(f"| {' | '.join(map(str, row.values()))} |")


def print_summary(paths: Sequence[Path]) -> None:
    trials = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    load_trials = [trial for trial in trials if trial["fault"] == "none"]
    fault_trials = [trial for trial in trials if trial["fault"] != "none"]
    fault_trials += [trial | {"fault": "all kinds"} for trial in fault_trials]
    gateway_trials = [trial for trial in load_trials if not trial["setup"].startswith("stock")]
    print("Times are the median and the 99th percentile, in ms. A failed turn's TTFT is inf.")
    print_table(load_trials, ("rate", "setup"), describe_load)
    print_table(gateway_trials, ("rate", "setup"), describe_timeline)
    print_table(fault_trials, ("fault", "rate", "setup"), describe_faults)
    print_table(fault_trials, ("fault", "rate", "setup"), describe_next_turns)
    baseline: dict[object, TurnFigures] = {
        turn.get_pair_key(): turn for turn in list_measured_turns(*load_trials) if turn.is_correct()
    }
    if baseline:
        describe = functools.partial(describe_sessions, baseline)
        print_table(fault_trials, ("fault", "rate", "setup"), describe)
    print_table(trials, ("setup",), describe_errors)
