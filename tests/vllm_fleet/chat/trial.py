"""A trial has conversations at one rate, and repeated faults of one kind."""

import collections
import contextlib
import gc
import os
import random
import re
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy

from chat.client import ChatClient, Turn
from chat.model import Reference
from chat.setups import SETUPS, start_fleet, start_routers
from chat.workload import Conversation, generate_conversations
from harness.client import create_body, create_prompt, get_percentile
from harness.engine import Engine
from harness.faults import apply_fault
from harness.fleet import Fleet
from harness.oracle import fetch_response
from harness.processes import fetch_metric, get_time_ms, wait_until

# Most conversations are shorter, so the load is steady from then on.
WARM_UP_S = 40
FAULT_DURATION_S = 5
RECOVERY_DURATION_S = 2
MAX_FAULT_DELAY_S = 0.1
# Every request is larger, and other traffic between two polls is smaller.
MIN_REQUEST_BYTES = 5000
CALIBRATION_TOKEN_COUNTS = (40, 500, 2000, 5000)

Record = dict[str, Any]


@dataclass(frozen=True)
class Trial:
    setup: str
    seed: int
    rate: float
    # One of `ALL_FAULTS`, or "none".
    fault: str
    duration_s: float
    instance_counts: tuple[int, int]


def measure_prefill_cost(engines: Sequence[Engine]) -> list[float]:
    """Returns the coefficients of an idle instance's prefill time in ms, as a polynomial of the
    token count. The constant comes first."""

    def measure_times(engine: Engine) -> list[float]:
        times_ms = [get_time_ms()]
        for token_count in CALIBRATION_TOKEN_COUNTS:
            fetch_response(engine.url, create_body(create_prompt(token_count, 1)))
            times_ms.append(get_time_ms())
        return list(numpy.diff(times_ms))

    with ThreadPoolExecutor(len(engines)) as executor:
        times_ms = numpy.median(list(executor.map(measure_times, engines)), axis=0)
    return list(numpy.polyfit(CALIBRATION_TOKEN_COUNTS, times_ms, 2, w=1 / times_ms)[::-1])


def count_computed_tokens(fleet: Fleet) -> float:
    metric = "vllm:prompt_tokens_by_source_total", 'source="local_compute"'
    return sum(fetch_metric(engine.url, *metric) for engine in fleet.engines)


def wait_for_arrival(engines: Sequence[Engine], timeout_s: float) -> Engine:
    links = {engine: engine.link for engine in engines if engine.link}
    byte_counts = {engine: link.get_received_bytes() for engine, link in links.items()}

    def find_receiver() -> Engine | None:
        for engine, link in links.items():
            old_count, byte_counts[engine] = byte_counts[engine], link.get_received_bytes()
            if byte_counts[engine] - old_count >= MIN_REQUEST_BYTES:
                return engine
        return None

    return wait_until(find_receiver, "a request to a prefill instance", timeout_s, interval_s=0.005)


def inject_faults(fleet: Fleet, fault: str, end_ms: float) -> list[Record]:
    """Each fault begins soon after its instance gets a request. The last two targets are spared."""
    records: list[Record] = []
    while (remaining_s := (end_ms - get_time_ms()) / 1000 - FAULT_DURATION_S) > 0:
        recent_names = [record["pod"] for record in records[-2:]]
        engines = [each for each in fleet.prefill_engines if each.name not in recent_names]
        try:
            engine = wait_for_arrival(engines, remaining_s)
        except TimeoutError:
            break
        time.sleep(random.uniform(0, MAX_FAULT_DELAY_S))
        with apply_fault(fleet, engine, fault) as start_ms:
            time.sleep(FAULT_DURATION_S)
        if fleet.options.connector != "kvhandoff" and fault in ("drop_data", "partition"):
            engine.restart()  # NIXL never transfers from it again, which distorts later faults.
        fleet.wait_until_ready()
        records.append({"pod": engine.name, "start_ms": start_ms, "end_ms": get_time_ms()})
        time.sleep(RECOVERY_DURATION_S)
    return records


def find_pod(fleet: Fleet, turn: Turn) -> str | None:
    """The gateway names the prefill instance in a header, and vllm-router in the response's id."""
    response_id = turn.stream.chunks[0]["id"] if turn.stream.chunks else ""
    if match := re.search("prefill_addr_([0-9.]+)", response_id):
        return next(engine.name for engine in fleet.engines if engine.host == match[1])
    return turn.stream.headers["X-KV-Pod"]


def describe_turn(fleet: Fleet, turn: Turn, events: Sequence[Record]) -> Record:
    stream = turn.stream
    # The first gap counts in the decode TTFT.
    gaps_ms = [later - earlier for earlier, later in pairwise(stream.token_times_ms[1:])]
    return {
        "request_id": stream.request_id,
        "outcome": stream.outcome,
        "error": stream.error[:200],
        "retry_count": turn.retry_count,
        "pod": find_pod(fleet, turn),
        "prompt_tokens": turn.prompt_token_count,
        "output_tokens": len(stream.text.split()),
        "logprob_error": turn.logprob_error,
        "sent_ms": turn.sent_ms,
        "first_token_times_ms": stream.token_times_ms[:2],
        "end_ms": stream.end_ms,
        "gap_p50_ms": get_percentile(gaps_ms, 50),
        "gap_p99_ms": get_percentile(gaps_ms, 99),
        "event_times_ms": collect_event_times(events),
        "replaced_pods": collect_replaced_pods(events),
    }


def collect_event_times(events: Sequence[Record]) -> dict[str, float]:
    """A request has the time of its last `transfer_end`, and of the first of any other event."""
    times_ms = {event["event"]: event["time_ms"] for event in reversed(events)}
    return times_ms | {e["event"]: e["time_ms"] for e in events if e["event"] == "transfer_end"}


def collect_replaced_pods(events: Sequence[Record]) -> dict[str, float]:
    """Returns when a request left each pod before its admission. No header names those pods."""
    dispatches = [event for event in events if event["event"] == "dispatch"]
    return {
        earlier["pod"]: later["time_ms"]
        for earlier, later in pairwise(dispatches)
        if earlier.get("pod") not in (None, later.get("pod"))
    }


@dataclass(frozen=True)
class UncheckedResult:
    figures: Record
    conversations: list[Conversation]
    turn_lists: list[list[Turn]]
    events_by_request_id: dict[str, list[Record]]


def run_trial(trial: Trial, fleet: Fleet, variant_index: int) -> UncheckedResult:
    """Starts new routers. Each trial on `fleet` needs its own `variant_index`."""
    setup = SETUPS[trial.setup]
    total_s = WARM_UP_S + trial.duration_s
    conversations = list(generate_conversations(trial.seed, trial.rate, total_s, variant_index))
    figures = asdict(trial)
    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor(len(conversations)))
        urls = start_routers(setup, fleet, stack)
        initial_token_count = count_computed_tokens(fleet)
        # A full collection would pause the clients for longer than the token-gap limit.
        gc.disable()
        stack.callback(gc.enable)
        start_ms = get_time_ms()
        end_ms = start_ms + total_s * 1000
        futures = [
            executor.submit(
                ChatClient(urls, setup.has_session, setup.has_retries).run_conversation,
                conversation,
                start_ms,
                end_ms,
            )
            for conversation in conversations
        ]
        time.sleep(WARM_UP_S)
        figures["start_ms"] = start_ms + WARM_UP_S * 1000
        has_faults = trial.fault != "none"
        figures["faults"] = inject_faults(fleet, trial.fault, end_ms) if has_faults else []
        turn_lists = [future.result() for future in futures]
        figures["crashed_engines"] = [each.name for each in fleet.engines if each.has_crashed()]
        if not has_faults and not figures["crashed_engines"]:
            figures["computed_tokens"] = count_computed_tokens(fleet) - initial_token_count
        events = fleet.read_events(start_ms)
    figures["exclusions"] = [e for e in events if e["event"] in ("verdict", "pod_degraded")]
    events_by_request_id = collections.defaultdict(list)
    for event in events:
        events_by_request_id[event.get("request_id", "")].append(event)
    return UncheckedResult(figures, conversations, turn_lists, events_by_request_id)


def check_result(fleet: Fleet, result: UncheckedResult, reference: Reference) -> Record:
    """Returns the record of the trial. The fleet may have ended."""
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(reference.check_conversation, filter(None, result.turn_lists)))
    conversations = [
        {
            "application_index": conversation.application_index,
            "turns": [
                describe_turn(fleet, turn, result.events_by_request_id[turn.stream.request_id])
                for turn in turns
            ],
        }
        for conversation, turns in zip(result.conversations, result.turn_lists, strict=True)
    ]
    return result.figures | {"conversations": conversations}


def run_trials(
    trials: Sequence[Trial], directory: Path, model_directory: Path, binary: Path
) -> Iterator[Record]:
    """Runs `trials`, which differ only in their faults, on one new fleet."""
    setup, instance_counts = SETUPS[trials[0].setup], trials[0].instance_counts
    with contextlib.ExitStack() as stack:
        fleet = start_fleet(setup, instance_counts, directory, model_directory, binary, stack)
        prefill_cost = measure_prefill_cost(fleet.prefill_engines)
        reference = Reference(model_directory)
        for index, trial in enumerate(trials):
            print(trial, flush=True)
            record = check_result(fleet, run_trial(trial, fleet, index), reference)
            yield record | {"prefill_cost": prefill_cost}
            for engine in filter(Engine.has_crashed, fleet.engines):
                engine.restart()
            fleet.wait_until_ready()
