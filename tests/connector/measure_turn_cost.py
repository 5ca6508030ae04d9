"""Measures the CPU time of a long cached turn in the engine core's thread, for both roles.

It runs vLLM's scheduler and the connector, with a model that computes nothing. `--profile` lists
the most expensive functions instead.
"""

import argparse
import collections
import contextlib
import cProfile
import functools
import gc
import json
import pstats
import statistics
import tempfile
import time
from pathlib import Path
from unittest import mock

import conftest  # noqa: F401 (It selects vLLM's platform.)
from handoffs import assert_transferred, create_prompt, run_until, run_until_empty
from scripted_gateway import ONE_HOUR_US, ScriptedGateway
from synthetic_engine import Engine, Response, create_config, write_model
from synthetic_layers import BLOCK_SIZE

SCHEDULER_METHODS = ("add_request", "schedule", "update_from_output")
CONNECTOR_METHODS = (
    "on_new_request",
    "get_num_new_matched_tokens",
    "update_state_after_alloc",
    "build_connector_meta",
    "update_connector_output",
    "request_finished_all_groups",
)
STEP_TOKEN_COUNT = 2048


def add_timer(owner, name, times, key, profile=None):
    """Adds the CPU time of each call of the method `name` to `times[key]`, in milliseconds."""
    method = getattr(owner, name)

    @functools.wraps(method)
    def run_timed(*arguments, **options):
        start_time = time.thread_time()
        try:
            with profile or contextlib.nullcontext():
                return method(*arguments, **options)
        finally:
            times[key] += 1000 * (time.thread_time() - start_time)

    setattr(owner, name, run_timed)


def run_turn(gateway, prefill_engine, decode_engine, prompt, waiting_step_count=0):
    engines = prefill_engine, decode_engine
    prefill = gateway.dispatch_prefill(prefill_engine, prompt, plan_timeout_us=ONE_HOUR_US)
    decode = gateway.dispatch_decode(decode_engine, prompt)
    for engine in engines * waiting_step_count:
        engine.run_step()
    gateway.plan_prefill(prefill, decode)
    gateway.assign_prefill(decode, prefill)
    run_until(lambda: decode.response.is_finished, *engines, timeout=60)
    run_until_empty(*engines)
    assert_transferred(decode.response)


def measure_turns(arguments, directory, resources):
    max_token_count = arguments.history_tokens + (arguments.turns + 1) * arguments.new_tokens
    model = write_model(directory / "model", max_position_embeddings=2 * max_token_count)

    def start_engine(role, extra_config):
        limits = {"max_model_len": 2 * max_token_count, "max_num_batched_tokens": STEP_TOKEN_COUNT}
        config = create_config(model, role, extra_config, **limits)
        engine = Engine(config, block_count=3 * max_token_count // BLOCK_SIZE)
        resources.callback(engine.close)
        return engine

    gateway = ScriptedGateway(start_engine, resources)
    engines = {role: gateway.start_engine(role) for role in ("kv_producer", "kv_consumer")}
    prompt = create_prompt(arguments.history_tokens)
    run_turn(gateway, *engines.values(), prompt)

    times, profile = collections.Counter(), cProfile.Profile() if arguments.profile else None
    for role, engine in engines.items():
        for name in SCHEDULER_METHODS:
            add_timer(engine.scheduler, name, times, f"{role} total", profile)
        for name in CONNECTOR_METHODS:
            add_timer(engine.scheduler.connector, name, times, f"{role} {name}")
    samples = []
    for index in range(arguments.turns):
        prompt += create_prompt(arguments.new_tokens, seed=index + 1)
        run_turn(gateway, *engines.values(), prompt, arguments.waiting_steps)
        samples.append(times.copy())
        times.clear()
    if profile:
        pstats.Stats(profile).sort_stats("cumulative").print_stats(60)
    return {
        key: round(statistics.median(sample[key] for sample in samples), 2)
        for key in sorted(samples[0])
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--history-tokens", type=int, default=50_000)
    parser.add_argument("--new-tokens", type=int, default=2000)
    parser.add_argument("--turns", type=int, default=20)
    parser.add_argument("--waiting-steps", type=int, default=1, help="steps before the plan")
    parser.add_argument("--profile", action="store_true")
    gc.disable()
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.ExitStack() as resources,
        mock.patch.object(Engine, "_run_attention"),
        mock.patch.object(Response, "get_sequence", return_value=[collections.defaultdict(int)]),
    ):
        print(json.dumps(measure_turns(parser.parse_args(), Path(directory), resources), indent=1))


if __name__ == "__main__":
    main()
