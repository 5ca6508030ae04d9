"""Compares stock vLLM with kvhandoff, with and without faults. It needs root and 8 CPUs.

Each trial appends one line to results.jsonl in the output directory. `--summarize` prints the
tables for one or more such files. docs/vllm.md describes the method.
"""

import argparse
import contextlib
import importlib.metadata
import itertools
import json
import math
import signal
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from harness.client import (
    Completion,
    Traffic,
    check_texts,
    create_body,
    create_prompt,
    generate_arrivals,
)
from harness.engine import Engine, download_model
from harness.faults import (
    FAULTS,
    LINK_MEGABITS,
    apply_fault,
    list_fallback_delays,
    wait_for_request,
    wait_for_transfer,
)
from harness.fleet import DEFAULT_BINARY, Connector, Fleet, FleetOptions
from harness.network import Network
from harness.processes import fetch_json, get_time_ms, wait_until
from harness.summary import print_summary

MEDIAN_TOKEN_COUNT = 400
RATE_PER_S = 0.8
TRIAL_DURATION_S = 6
# A request that is silent for this long has failed. The fault lasts until every request has ended.
CLIENT_TIMEOUT_S = 15
PHASES = ("prefill", "transfer")
TUNED_ROUTER_FLAGS = (
    "--policy least_load --request-timeout-secs 4 --retry-max-retries 3 "
    "--retry-initial-backoff-ms 10 --cb-failure-threshold 1 --cb-timeout-duration-secs 10 "
    "--health-check-interval-secs 1 --health-check-timeout-secs 1 --health-failure-threshold 1"
)


@dataclass(frozen=True)
class Setup:
    connector: Connector
    # None selects the kvhandoff gateway.
    router_flags: str | None


SETUPS = {
    "nixl_default": Setup("nixl", ""),
    "connector_router": Setup("kvhandoff", TUNED_ROUTER_FLAGS),
    "nixl_tuned": Setup("nixl_tuned", TUNED_ROUTER_FLAGS),
    "connector_gateway": Setup("kvhandoff", None),
}


@dataclass(frozen=True)
class Trial:
    setup: str
    # It seeds the arrivals, which are the same for all trials of a round.
    round: int
    # A fault of a prefill instance, or "none", "latency", "throughput" or "decode_loss".
    kind: str
    phase: str = ""


def measure_fault(fleet: Fleet, url: str, trial: Trial) -> tuple[list[Completion], dict[str, Any]]:
    arrivals = generate_arrivals(trial.round, RATE_PER_S, TRIAL_DURATION_S, MEDIAN_TOKEN_COUNT)
    traffic = Traffic(url, arrivals, CLIENT_TIMEOUT_S)
    if trial.kind == "none":
        return traffic.wait_for_end(), {}
    if trial.phase == "prefill":
        engine = wait_for_request(fleet.prefill_engines)
        time.sleep(0.1)
    else:
        engine = wait_for_transfer(fleet.prefill_engines)
    with apply_fault(fleet, engine, trial.kind) as fault_ms:
        completions = traffic.wait_for_end()
    events = fleet.read_events(traffic.start_ms)
    return completions, {
        "fault_ms": fault_ms - traffic.start_ms,
        "fallback_delays_ms": list_fallback_delays(events, engine.name, fault_ms, math.inf),
    }


def measure_latency(url: str, trial: Trial) -> tuple[list[Completion], dict[str, Any]]:
    arrivals = generate_arrivals(100 + trial.round, RATE_PER_S, 20, MEDIAN_TOKEN_COUNT)
    return Traffic(url, arrivals, CLIENT_TIMEOUT_S).wait_for_end(), {}


def measure_throughput(url: str, trial: Trial) -> tuple[list[Completion], dict[str, Any]]:
    """Four clients, so that no request reaches the tuned router's timeout."""
    arrivals = generate_arrivals(200 + trial.round, 1, math.inf, MEDIAN_TOKEN_COUNT)
    prompts = [create_prompt(arrival.token_count) for arrival in itertools.islice(arrivals, 24)]
    start_ms = get_time_ms()
    with ThreadPoolExecutor(4) as clients:
        completions = list(
            clients.map(lambda prompt: Completion(url, prompt, 60).wait_for_end(), prompts)
        )
    return completions, {"duration_ms": get_time_ms() - start_ms}


def measure_decode_loss(fleet: Fleet, url: str, trial: Trial) -> dict[str, Any]:
    """Pauses the decode instance, and times the release of the prefill instance's blocks."""
    completion = Completion(url, create_prompt(2 * MEDIAN_TOKEN_COUNT), 60)
    wait = wait_for_request if trial.phase == "prefill" else wait_for_transfer
    engine = wait(fleet.prefill_engines)
    with apply_fault(fleet, fleet.decode_engines[0], "pause"):
        # Until its prefill ends, the blocks are in use and not held.
        wait_until(lambda: not engine.count_open_requests(), "the end of prefill", interval_s=0.02)
        start_ms = get_time_ms()
        wait_until(engine.get_cache_usage, "held blocks", timeout_s=5)
        held_ms = math.inf
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not engine.get_cache_usage(), "free blocks", 40, interval_s=0.1)
            held_ms = get_time_ms() - start_ms
        completion.cancel()
    return {"held_ms": held_ms}


def warm_up(url: str) -> None:
    """Opens every connection, and lets the gateway measure prompts of each size."""
    for token_counts in ((200, 200), (400, 600)):
        for completion in [Completion(url, create_prompt(count), 60) for count in token_counts]:
            completion.wait_for_end()


def can_transfer(fleet: Fleet, engine: Engine) -> bool:
    """Hands requests from `engine` straight to the decode instance until one transfers."""
    transfer_count = fleet.count_transfers()
    for _ in range(5):
        body = create_body(create_prompt(150, output_token_count=1))
        with contextlib.suppress(OSError):
            parameters = {"do_remote_decode": True, "do_remote_prefill": False}
            for url in (engine.url, fleet.decode_engines[0].url):
                reply = fetch_json(
                    url + "/v1/completions", {**body, "kv_transfer_params": parameters}
                )
                parameters = reply.get("kv_transfer_params")
            wait_until(lambda: fleet.count_transfers() > transfer_count, "a transfer", timeout_s=1)
            return True
    return False


def restart_unusable_engines(fleet: Fleet) -> int:
    """Keeps one trial's fault out of the next, if a connector never reconnects after an error."""
    engines = [engine for engine in fleet.prefill_engines if not can_transfer(fleet, engine)]
    for engine in engines:
        engine.restart()
    fleet.wait_until_ready()
    return len(engines)


def run_trial(fleet: Fleet, trial: Trial) -> dict[str, Any]:
    has_full_rate = trial.kind in ("latency", "throughput")
    for engine in fleet.prefill_engines:
        assert engine.link
        engine.link.set_rate(None if has_full_rate else LINK_MEGABITS)
    if fleet.trackers:
        # A gateway shows when the trackers have readmitted the engines after their pause.
        with fleet.run_gateway():
            pass
    restart_count = restart_unusable_engines(fleet)
    flags = SETUPS[trial.setup].router_flags
    with fleet.run_gateway() if flags is None else fleet.run_router(flags.split()) as url:
        warm_up(url)
        transfer_count = fleet.count_transfers()
        if trial.kind == "decode_loss":
            completions, figures = [], measure_decode_loss(fleet, url, trial)
        elif has_full_rate:
            measure = measure_latency if trial.kind == "latency" else measure_throughput
            completions, figures = measure(url, trial)
        else:
            completions, figures = measure_fault(fleet, url, trial)
    crashed_engines = [engine for engine in fleet.engines if engine.has_crashed()]
    if fleet.decode_engines[0] not in crashed_engines:
        figures["transfer_count"] = fleet.count_transfers() - transfer_count
        figures["recheck_count"] = check_texts(completions, fleet.decode_engines[0].url)
    for engine in crashed_engines:
        engine.restart()
    return figures | {
        **asdict(trial),
        "restart_count": restart_count,
        "crashed_engines": [engine.name for engine in crashed_engines],
        "ttft_ms": [completion.get_ttft_ms() for completion in completions],
        "errors": [repr(each) for each in completions if each.outcome != "completed"],
        "wrong_count": sum(completion.is_wrong for completion in completions),
    }


def list_trials(options: argparse.Namespace) -> Iterator[Trial]:
    kinds = [(kind, "") for kind in ("latency", "throughput", "none")]
    kinds += [(kind, phase) for phase in PHASES for kind in (*FAULTS, "decode_loss")]
    for round_index, (kind, phase) in itertools.product(options.rounds, kinds):
        if kind in options.kinds or not options.kinds:
            yield from (Trial(setup, round_index, kind, phase) for setup in options.setups)


def run_trials(fleets: dict[Connector, Fleet], options: argparse.Namespace) -> None:
    """The other fleets are paused during a trial, because idle NIXL engines keep CPUs busy."""
    for fleet in fleets.values():
        fleet.wait_until_ready()
        fleet.signal_engines(signal.SIGSTOP)
    for trial in list_trials(options):
        fleet = fleets[SETUPS[trial.setup].connector]
        fleet.signal_engines(signal.SIGCONT)
        line = json.dumps(run_trial(fleet, trial))
        print(line, flush=True)
        with (options.output_dir / "results.jsonl").open("a") as results_file:
            results_file.write(line + "\n")
        fleet.wait_until_ready()
        fleet.signal_engines(signal.SIGSTOP)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument("--output-dir", type=Path, help="a directory that does not exist yet")
    action.add_argument("--summarize", type=Path, nargs="+", metavar="RESULTS_FILE")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--rounds", type=int, nargs="+", default=[1, 2, 3], metavar="SEED")
    parser.add_argument("--setups", nargs="+", choices=SETUPS, default=list(SETUPS))
    parser.add_argument("--kinds", nargs="+", default=[], help="default: every kind of trial")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if options.summarize:
        print_summary(options.summarize)
        return
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    for package in ("vllm", "vllm-router", "nixl", "kvhandoff", "torch"):
        print(package, importlib.metadata.version(package))
    download_model()
    network = Network()
    directory = options.output_dir.resolve()
    with contextlib.ExitStack() as stack:
        fleets = {
            connector: Fleet(
                FleetOptions(
                    directory / connector,
                    connector,
                    binary=options.binary.resolve(),
                    network=network,
                ),
                stack,
            )
            for connector in {SETUPS[setup].connector for setup in options.setups}
        }
        run_trials(fleets, options)
    print_summary([directory / "results.jsonl"])


if __name__ == "__main__":
    main()
