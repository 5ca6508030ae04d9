"""Runs vLLM behind the gateway under random faults and client aborts. It needs root.

It exits with 1 if an engine crashed, or if `kvhandoff check` finds a violation in the run's record,
such as a wrong response or a leaked block.

The text alone seldom reveals a wrong block, so also run it with --check-logprobs.
"""

import argparse
import collections
import contextlib
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.client import (
    Completion,
    check_answers,
    create_prompt,
    generate_arrivals,
)
from harness.engine import Engine, download_model
from harness.faults import (
    FAULTS,
    LINK_MEGABITS,
    FallbackDelays,
    apply_fault,
    list_fallback_delays,
    wait_for_request,
    wait_for_transfer,
)
from harness.fleet import DEFAULT_BINARY, Fleet, FleetOptions
from harness.network import Network
from harness.processes import get_time_ms, sleep_until
from harness.record import describe_fault, write_record
from harness.summary import print_fallback_delays

RATE_PER_S = 0.8
ABORT_PROBABILITY = 0.2
DECODE_FAULT_PROBABILITY = 0.15
DRAIN_TIME_S = 10


def send_requests(url: str, seed: int, duration_s: float, has_logprobs: bool) -> list[Completion]:
    generator = random.Random(seed)
    start_ms = get_time_ms()
    completions = []
    for arrival in generate_arrivals(seed, RATE_PER_S, duration_s, median_token_count=400):
        sleep_until(start_ms + arrival.time_ms)
        prompt = create_prompt(arrival.token_count, generator.choice([4, 8, 24]), has_logprobs)
        completions.append(Completion(url, prompt, timeout_s=120))
        if generator.random() < ABORT_PROBABILITY:
            threading.Timer(generator.uniform(0, 1.5), completions[-1].cancel).start()
    return [completion.wait_for_end() for completion in completions]


class FaultInjector:
    """Applies one fault at a time. A killed engine restarts while the next faults go on."""

    def __init__(
        self, fleet: Fleet, seed: int, executor: ThreadPoolExecutor, decode_fault_probability: float
    ) -> None:
        self.records: list[dict[str, Any]] = []
        self._fleet = fleet
        self._generator = random.Random(seed)
        self._executor = executor
        self._decode_fault_probability = decode_fault_probability
        self._restart: Future[None] = executor.submit(lambda: None)

    def inject_fault(self) -> None:
        fault = self._generator.choice(
            [each for each in FAULTS if each != "kill" or self._restart.done()]
        )
        engine = self._select_engine()
        if engine in self._fleet.decode_engines and fault in ("drop_data", "slow_link"):
            fault = "pause"
        start_ms = get_time_ms()
        with apply_fault(self._fleet, engine, fault) as applied_ms:
            time.sleep(self._generator.uniform(0.2, 5))
        record = describe_fault(
            fault, engine.name, start_ms=start_ms, applied_ms=applied_ms, end_ms=get_time_ms()
        )
        self.records.append(record | {"fault": fault})
        if fault == "kill":
            self._restart = self._executor.submit(self._wait_for_restart, self.records[-1])
        for other in self._fleet.engines:
            if other.has_crashed():
                raise RuntimeError(f"{other.name} crashed; see {other.group.log_path}")

    def wait_for_recovery(self) -> None:
        self._restart.result()

    def _select_engine(self) -> Engine:
        """Prefers the moment of a prefill or of a transfer."""
        prefill_engines, decode_engines = (
            [engine for engine in engines if not engine.is_starting()]
            for engines in (self._fleet.prefill_engines, self._fleet.decode_engines)
        )
        engine = self._generator.choice(prefill_engines)
        wait = self._generator.choice([wait_for_request, wait_for_transfer])
        with contextlib.suppress(TimeoutError):
            engine = wait(prefill_engines, timeout_s=5)
        if decode_engines and self._generator.random() < self._decode_fault_probability:
            return max(decode_engines, key=Engine.count_open_requests)
        return engine

    def _wait_for_restart(self, record: dict[str, Any]) -> None:
        self._fleet.wait_until_ready()
        record["end_ms"] = get_time_ms()


def print_figures(
    fleet: Fleet, completions: list[Completion], faults: list[dict[str, Any]]
) -> None:
    print("requests:", dict(collections.Counter(each.outcome for each in completions)))
    print(
        "faults:", dict(collections.Counter((each["fault"], each["target"][:3]) for each in faults))
    )
    events = fleet.read_events()
    delays: dict[str, list[FallbackDelays]] = {name: [] for name in FAULTS}
    for fault in (fault for fault in faults if fault["pods"]):
        interval_ms = fault["start_ms"], fault["end_ms"]
        delays[fault["fault"]] += list_fallback_delays(events, fault["pods"][0], *interval_ms)
    print_fallback_delays(delays)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-dir", type=Path, required=True, help="must not exist yet")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--decode-instances", type=int, default=2)
    parser.add_argument(
        "--check-logprobs",
        action="store_true",
        help="compare log probabilities in float32",
    )
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    download_model()
    fleet_options = FleetOptions(
        options.output_dir.resolve(),
        decode_count=options.decode_instances,
        dtype="float32" if options.check_logprobs else "bfloat16",
        binary=options.binary.resolve(),
        network=Network(),
    )
    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor(2))
        fleet = Fleet(fleet_options, stack)
        fleet.wait_until_ready()
        for engine in fleet.prefill_engines:
            assert engine.link
            engine.link.set_rate(LINK_MEGABITS)
        url = stack.enter_context(fleet.run_gateway())
        traffic = executor.submit(
            send_requests, url, options.seed, options.minutes * 60, options.check_logprobs
        )
        injector = FaultInjector(fleet, options.seed, executor, DECODE_FAULT_PROBABILITY)
        while not traffic.done():
            injector.inject_fault()
            time.sleep(3)
        injector.wait_for_recovery()
        completions = traffic.result()
        print("compared with a reference:", check_answers(completions, fleet.engines[-1].url))
        time.sleep(DRAIN_TIME_S)
        write_record(fleet, url, completions, injector.records)
        print_figures(fleet, completions, injector.records)
    return subprocess.run([fleet_options.binary, "check", fleet.directory]).returncode


if __name__ == "__main__":
    sys.exit(main())
