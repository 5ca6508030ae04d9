"""Counts the decode steps from a staged load's last byte until vLLM can schedule its request.

It runs vLLM's scheduler and the connector beside one running stream. The device is simulated: it
runs the queued steps in order, each for `--step-ms`, and copies at the speed of host memory.
"""

import argparse
import collections
import contextlib
import json
import random
import statistics
import tempfile
import threading
import time
from pathlib import Path
from unittest import mock

import conftest  # noqa: F401 (It selects vLLM's platform.)
from handoffs import (
    OUTPUT_TOKEN_COUNT,
    Relay,
    assert_transferred,
    create_prompt,
    run_prefill,
    run_until_empty,
)
from kvhandoff.vllm._pages import StagedPages
from synthetic_engine import Engine, create_config, write_model

# The steps from the start of a load until its bytes can arrive, and whether another load starts in
# the step in which they do.
CASES = {
    "prefill has ended": (0, False),
    "load waits for prefill": (2, False),
    "another load starts": (2, True),
}


def sleep_until(end_time):
    time.sleep(max(end_time - time.monotonic(), 0))


class TimedEngine(Engine):
    """As with a GPU, the worker only queues a step, and the engine core waits for its output."""

    def __init__(self, config, step_seconds, is_asynchronous):
        super().__init__(config, is_asynchronous=is_asynchronous, staging_page_count=16)
        self.step_seconds = step_seconds
        self._end_times = collections.deque()

    def record_device_work(self):
        is_model_stream = threading.current_thread() is threading.main_thread()
        end_time = max(self._end_times, default=0) if is_model_stream else 0
        return lambda: sleep_until(end_time)

    def _execute_model(self, rank, output):
        start_time = max([time.monotonic(), *self._end_times])
        result = super()._execute_model(rank, output)
        self._end_times.append(start_time + self.step_seconds * bool(output.num_scheduled_tokens))
        return result

    def _process_output(self, scheduler_output, model_output):
        sleep_until(self._end_times.popleft())
        super()._process_output(scheduler_output, model_output)


def run_load(prefill, decode, relay, delay_steps, has_other_load):
    """Returns the time at which the request could be scheduled."""
    prompt, other_prompt, stream_prompt = (create_prompt(30, random.random()) for _ in range(3))
    parameters = relay.redirect_ticket(run_prefill(prefill, prompt))
    other_parameters = run_prefill(prefill, other_prompt) if has_other_load else None
    stream = decode.submit_request(stream_prompt, 100)
    decode.run_step()
    decode.run_step()
    response = decode.submit_request(prompt, OUTPUT_TOKEN_COUNT, parameters)
    if delay_steps:
        relay.byte_limit = 0
        delay = (delay_steps + random.random()) * decode.step_seconds
        threading.Timer(delay, setattr, [relay, "byte_limit", float("inf")]).start()
    for _ in range(delay_steps):
        decode.run_step()
    if has_other_load:
        decode.submit_request(other_prompt, 1, other_parameters)
    while response.request.request_id not in decode.scheduler.finished_recving_kv_req_ids:
        decode.run_step()
    ready_time = time.monotonic()
    decode.abort_request(stream)
    run_until_empty(prefill, decode, timeout=10)
    assert_transferred(response)
    assert response.has_expected_tokens()
    return ready_time


def measure_load(prefill, decode, event_file, case):
    start_time = time.monotonic()
    with contextlib.closing(Relay()) as relay:
        ready_time = run_load(prefill, decode, relay, *case)
    events = [json.loads(line) for line in event_file.read_text().splitlines()]
    events = [event for event in events if event["time_ms"] > 1000 * start_time]
    request_id = next(event["request_id"] for event in events if event["event"] == "transfer_start")
    last_byte_time = max(
        event["time_ms"] / 1000
        for event in events
        if event["event"] == "transfer_end" and event["request_id"] == request_id
    )
    return (ready_time - last_byte_time) / decode.step_seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=int, default=10)
    parser.add_argument("--step-ms", type=float, default=40)
    parser.add_argument("--no-async-scheduling", action="store_true")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        model, event_file = write_model(directory / "model"), directory / "events.jsonl"
        prefill = Engine(create_config(model, "kv_producer"), staging_page_count=16)
        resources.callback(prefill.close)
        config = create_config(model, "kv_consumer", {"event_file": str(event_file)})
        decode = TimedEngine(config, arguments.step_ms / 1000, not arguments.no_async_scheduling)
        resources.callback(decode.close)
        resources.enter_context(
            mock.patch.object(StagedPages, "record_device_work", decode.record_device_work)
        )
        for name, case in CASES.items():
            step_counts = sorted(
                round(measure_load(prefill, decode, event_file, case), 2)
                for _ in range(arguments.samples)
            )
            print(f"{name}: median {statistics.median(step_counts):.2f} steps of {step_counts}")


if __name__ == "__main__":
    main()
