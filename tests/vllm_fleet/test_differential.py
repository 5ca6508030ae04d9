"""Concurrent requests with random sampling features get the answers that each has alone on a plain
instance, during hedges, moves, fallbacks and cancellations."""

import collections
import contextlib
import functools
import itertools
import json
import os
import random
import secrets
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai
import pytest

from harness.architecture_models import MODELS
from harness.architectures import create_tokenizer, write_checkpoint
from harness.engine import CACHE_BYTES, ENVIRONMENT, FLAGS, MODEL, START_TIMEOUT_S
from harness.faults import apply_fault
from harness.fleet import Fleet, FleetOptions
from harness.oracle import LOGPROB_TOLERANCE, fetch_response
from harness.processes import ProcessGroup, fetch_metric, find_free_port, get_time_ms
from harness.random_requests import create_request
from harness.streams import read_stream, remove_ignored_members
from replay_plugins import HAS_FIRST_MODEL_RUNNER, MARKER_VARIABLE

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

SEED = int(os.environ.get("DIFFERENTIAL_SEED", "1"))
CASE_COUNT = 100
REPETITION_COUNT = 3
CLIENT_COUNT = 12
CANCEL_PROBABILITY = 0.15
CUT_PROBABILITY = 0.3
# It exceeds the silence timeout, so a decode instance's streams get second attempts.
PAUSE_S = 0.8
PAUSE_INTERVAL_S = 4
EXPECTED_RESULTS = ("equal", "cancelled", "unmovable")
CHAT_TEMPLATE = "{% for message in messages %}{{ message.content }}\n{% endfor %}<think>"
REASONING = {"reasoning_start_str": "<think>", "reasoning_end_str": "End.</think>"}
ENGINE_FLAGS = [
    *("--block-size=32", "--max-model-len=2048", "--max-num-seqs=32", "--reasoning-parser=qwen3"),
    f"--reasoning-config={json.dumps(REASONING)}",
]


class CancellationError(Exception):
    """Makes the client close its connection."""


def write_model(directory):
    write_checkpoint(directory, MODELS["LlamaForCausalLM"])
    tokenizer = create_tokenizer({})
    tokenizer.add_tokens(["<think>", "</think>"])
    tokenizer.chat_template = CHAT_TEMPLATE
    tokenizer.save_pretrained(directory)
    return str(directory)


@pytest.fixture(scope="module", params=[None, "ngram", "draft_model"], ids=str)
def method(request):
    if request.param and not HAS_FIRST_MODEL_RUNNER:
        pytest.skip("the CPU's second model runner has no speculation")
    return request.param


@pytest.fixture(scope="module")
def engines(method, tmp_path_factory):
    """Yields a fleet, and the URL of an instance without the connector."""
    directory = tmp_path_factory.mktemp("differential")
    model, flags = write_model(directory / "model"), list(ENGINE_FLAGS)
    if method:
        fields = {"prompt_lookup_min": 1, "prompt_lookup_max": 3}
        speculation = {"method": method, "num_speculative_tokens": 3}
        speculation |= fields if method == "ngram" else {"model": model}
        flags.append(f"--speculative-config={json.dumps(speculation)}")
    environment = {
        "PYTHONPATH": os.pathsep.join([str(Path(__file__).parent), os.environ["PYTHONPATH"]]),
        MARKER_VARIABLE: str(directory),
    }
    fleet_flags = [*flags, "--max-num-batched-tokens=128"]
    options = FleetOptions(
        directory / "fleet",
        prefill_count=1,
        decode_count=2,
        dtype="float32",
        model=model,
        prefill_flags=fleet_flags,
        decode_flags=[*fleet_flags, "--middleware=replay_plugins.CuttingMiddleware"],
        environment=environment,
    )
    command = [Path(sys.executable).with_name("vllm"), "serve", model, *FLAGS.split(), *flags]
    command += ["--dtype=float32", f"--kv-cache-memory-bytes={CACHE_BYTES}", "--host=127.0.0.1"]
    command += [f"--served-model-name={MODEL}", f"--port={(port := find_free_port())}"]
    # Without the connector, a seeded prompt of several steps crashes the first model runner.
    command += ["--max-num-batched-tokens=4096", "--no-enable-prefix-caching"]
    command += ["--middleware=reference_server.ReferenceMiddleware"]
    command += ["--worker-cls=reference_worker.ReferenceWorker"] if method else []
    with contextlib.ExitStack() as stack:
        fleet = Fleet(options, stack)
        plain = ProcessGroup(command, directory / "plain.log", ENVIRONMENT | environment)
        stack.callback(plain.kill)
        fleet.wait_until_ready()
        plain.wait_for_url(f"http://127.0.0.1:{port}/health", START_TIMEOUT_S)
        yield fleet, f"http://127.0.0.1:{port}"


@pytest.fixture(scope="module")
def fleet(engines):
    return engines[0]


@pytest.fixture(scope="module")
def cases(engines, method):
    """Has a route, a body and the plain instance's answer in each element."""
    generator, cases = random.Random(SEED), []
    for _ in range(CASE_COUNT):
        route, body = create_request(generator, has_speculation=bool(method))
        if generator.random() < 0.8:
            body |= {"stream": True, "stream_options": {"include_usage": True}}
        cases.append((route, body, fetch_answer(engines[1], route, body)))
    return cases


def fetch_answer(url, route, body, request_id=None, on_event=lambda _: None):
    if body.get("stream"):
        return read_stream(url, route, body, request_id, on_event).answer
    return remove_ignored_members(fetch_response(url, body | {"model": MODEL}))


def find_difference(actual, expected, path=""):
    """Returns a description of the first one, or None."""
    if isinstance(actual, list) and isinstance(expected, list):
        actual, expected = dict(enumerate(actual)), dict(enumerate(expected))
    if isinstance(actual, dict) and isinstance(expected, dict):
        differences = (
            find_difference(actual.get(key), expected.get(key), f"{path}/{key}")
            for key in expected | actual
            # vLLM's parser skips a token without text, unless the server merged it into a chunk.
            if key != "reasoning_tokens"
        )
        return next(filter(None, differences), None)
    if isinstance(expected, float):
        expected = pytest.approx(expected, abs=LOGPROB_TOLERANCE)
    return None if actual == expected else f"{path} is {actual!r:.300}, not {expected!r:.300}"


def can_survive_cut(body, has_speculation):
    """Applies the rules of docs/vllm.md for streams that are replayed or repeated."""
    is_seeded = "seed" in body
    is_repeatable = (is_seeded or body["temperature"] == 0) and body.get("n", 1) == 1
    if is_repeatable and "logprobs" not in body:
        return True
    return not (
        (is_seeded and (HAS_FIRST_MODEL_RUNNER or has_speculation))
        or ("echo" in body and "logprobs" in body)
        or ("thinking_token_budget" in body and has_speculation)
    )


def send_request(url, case, generator, has_cuts, has_speculation):
    """Returns one of `EXPECTED_RESULTS`, or a description of what is wrong."""
    route, body, expected = case
    # Without a salt, the instances soon have the prompt in their caches.
    body = body | ({"cache_salt": secrets.token_hex(8)} if generator.random() < 0.5 else {})
    is_cut = has_cuts and generator.random() < CUT_PROBABILITY
    prefix = f"cut-{generator.randint(1, 16)}" if is_cut else "whole"
    request_id = f"{prefix}-{secrets.token_hex(8)}"
    max_event_count = generator.randint(1, 6) if generator.random() < CANCEL_PROBABILITY else None

    def cancel_stream(stream):
        if len(stream.events) == max_event_count:
            raise CancellationError

    while True:
        try:
            answer = fetch_answer(url, route, body, request_id, cancel_stream)
            problem = find_difference(answer, expected)
        except CancellationError:
            return "cancelled"
        except (openai.APIError, OSError) as error:
            if getattr(error, "status_code", getattr(error, "status", None)) == 429:
                time.sleep(0.2)
                continue
            if is_cut and not can_survive_cut(body, has_speculation):
                return "unmovable"
            problem = repr(error)
        fields = {key: value for key, value in body.items() if key not in ("prompt", "messages")}
        return f"{request_id} to {route} with {fields}: {problem}" if problem else "equal"


@contextlib.contextmanager
def pause_engines_in_turn(fleet):
    """A pause of the prefill instance causes local prefills beside the streams."""
    stop_event = threading.Event()

    def pause_engines():
        for engine in itertools.cycle(reversed(fleet.engines)):
            if stop_event.wait(PAUSE_INTERVAL_S):
                return
            with apply_fault(fleet, engine, "pause"):
                time.sleep(PAUSE_S)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(pause_engines)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


@pytest.mark.parametrize("fault", ["no_fault", "cuts", "pauses"])
def test_each_answer_is_that_of_a_plain_instance(
    fleet, gateway_url, cases, method, fault, record_property
):
    generator = random.Random(f"{SEED} {fault}")
    requests = generator.sample(cases * REPETITION_COUNT, REPETITION_COUNT * len(cases))
    generators = [random.Random(generator.random()) for _ in requests]
    send = functools.partial(
        send_request, gateway_url, has_cuts=fault == "cuts", has_speculation=bool(method)
    )
    start_ms, transfer_count = get_time_ms(), fleet.count_transfers()
    with (
        pause_engines_in_turn(fleet) if fault == "pauses" else contextlib.nullcontext(),
        ThreadPoolExecutor(CLIENT_COUNT) as executor,
    ):
        results = list(executor.map(send, requests, generators))

    events = collections.Counter(event["event"] for event in fleet.read_events(start_ms))
    # Each of these must have occurred, or the run has not tested it.
    counts = {
        "cancellations": results.count("cancelled"),
        "transfers": fleet.count_transfers() - transfer_count,
        "local_prefills": events["fallback"],
    }
    if fault == "cuts":
        counts["replays"] = len(list(fleet.directory.parent.glob("*.replayed")))
    if fault == "pauses":
        counts["hedges"] = events["hedge"]
    if method:
        name = "vllm:spec_decode_num_accepted_tokens_total"
        counts["accepted_proposals"] = sum(fetch_metric(each.url, name) for each in fleet.engines)
    record_property("counts", counts | {key: results.count(key) for key in ("equal", "unmovable")})
    problems = [each for each in results if each not in EXPECTED_RESULTS]
    assert not problems, "\n".join([f"{len(problems)} of {len(results)} are wrong:", *problems])
    assert all(counts.values()), counts
