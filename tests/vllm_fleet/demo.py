"""Pauses a vLLM prefill instance under load, and shows what its users waited."""

import contextlib
import math
import os
import signal
import sys
import tempfile
from pathlib import Path

from harness.client import Arrival, Completion, Traffic, check_answers, create_prompt
from harness.engine import MODEL, download_model
from harness.faults import apply_fault, wait_for_request
from harness.fleet import Fleet, FleetOptions
from harness.processes import get_time_ms, sleep_until

TOKEN_COUNT = 400
REQUEST_COUNT = 20
# The pause starts with the first of these requests, and ends before the second.
PAUSE_INDICES = (5, 13)


def measure_request_time_ms(url: str) -> float:
    completion = Completion(url, create_prompt(TOKEN_COUNT), timeout_s=120).wait_for_end()
    return completion.end_ms - completion.sent_ms


def print_requests(fleet: Fleet, traffic: Traffic, pod: str, pause_ms: tuple[float, float]) -> None:
    fallback_times_ms = {
        event["request_id"]: event["time_ms"]
        for event in fleet.read_events(pause_ms[0])
        if event["event"] == "fallback"
    }
    lines = [(pause_ms[0], f"--- {pod} is paused"), (pause_ms[1], f"--- {pod} runs again")]
    for completion in traffic.completions:
        path = completion.headers["X-KV-Path"] or completion.outcome
        text = (
            f"{completion.headers['X-KV-Pod'] or '-':8}{path:14}{completion.get_ttft_ms():8.0f} ms"
        )
        if fallback_ms := fallback_times_ms.get(completion.request_id):
            delay_ms = fallback_ms - max(pause_ms[0], completion.sent_ms)
            text += f"   waited {delay_ms:.0f} ms for the paused instance"
        lines.append((completion.sent_ms, text))
    print(f"\n{'sent':>7}  {'pod':8}{'path':14}first token")
    for time_ms, text in sorted(lines):
        print(f"{(time_ms - traffic.start_ms) / 1000:5.1f} s  {text}")


def main() -> int:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    print(f"Starting two prefill instances and a decode instance of {MODEL}", flush=True)
    print(f"on {len(os.sched_getaffinity(0))} CPUs. This takes a minute or two.", flush=True)
    download_model()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        fleet = Fleet(FleetOptions(directory), stack)
        fleet.wait_until_ready()
        url = stack.enter_context(fleet.run_gateway())
        # The load follows the speed of the machine.
        interval_ms = min(measure_request_time_ms(url) for _ in range(3))
        print(f"Sending a prompt of {TOKEN_COUNT} tokens every {interval_ms:.0f} ms.", flush=True)
        arrivals = [Arrival(index * interval_ms, TOKEN_COUNT) for index in range(REQUEST_COUNT)]
        traffic = Traffic(url, arrivals, timeout_s=120)
        sleep_until(traffic.start_ms + PAUSE_INDICES[0] * interval_ms)
        engine = wait_for_request(fleet.prefill_engines)
        with apply_fault(fleet, engine, "pause") as pause_start_ms:
            sleep_until(traffic.start_ms + (PAUSE_INDICES[1] - 0.5) * interval_ms)
        pause_ms = pause_start_ms, get_time_ms()
        completions = traffic.wait_for_end()
        check_answers(completions, fleet.decode_engines[0].url)
        print_requests(fleet, traffic, engine.name, pause_ms)
    failed_count = sum(math.isinf(completion.get_ttft_ms()) for completion in completions)
    print(f"\n{len(completions) - failed_count} of {len(completions)} responses were right.")
    return 1 if failed_count else 0


if __name__ == "__main__":
    sys.exit(main())
