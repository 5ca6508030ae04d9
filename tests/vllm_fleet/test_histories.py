"""Conversations whose histories move between real instances, with faults on either side."""

import contextlib
import os
import random
import secrets
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai
import pytest

from harness.client import WORDS
from harness.engine import MODEL, download_model
from harness.faults import apply_fault
from harness.fleet import Fleet, FleetOptions
from harness.oracle import assert_same_answer, parse_answer, request_logprobs
from harness.processes import fetch_metric, get_time_ms, wait_until

BLOCK_TOKENS = 32
FIRST_MESSAGE_TOKENS = 1500
LATER_MESSAGE_TOKENS = 600
# With such short steps, a decode instance would end each prompt later than a prefill instance.
DECODE_STEP_TOKENS = 8
ANSWER_TOKENS = 100
# SmolLM2-135M has 30 layers, and 3 KV heads of 64 channels.
TOKEN_BYTES = 30 * 2 * 3 * 64 * 4
# kHistoryAttemptOffset in kvhandoff/agent/agent.h
HISTORY_ATTEMPT_OFFSET = 1_000_000

pytestmark = pytest.mark.usefixtures("seed_prompts")


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    download_model()
    directory = tmp_path_factory.mktemp("histories")
    flags = ["--block-size", str(BLOCK_TOKENS), "--shutdown-timeout=120"]
    options = FleetOptions(
        directory,
        decode_count=2,
        dtype="float32",
        connector_class="withholding_connector.WithholdingConnector",
        prefill_flags=flags,
        decode_flags=[*flags, f"--max-num-batched-tokens={DECODE_STEP_TOKENS}", "--max-num-seqs=4"],
        environment={
            "PYTHONPATH": os.pathsep.join(sys.path),
            "WITHHOLDING_FILE": str(directory / "withholding"),
        },
    )
    with contextlib.ExitStack() as stack:
        fleet = Fleet(options, stack)
        fleet.wait_until_ready()
        yield fleet


class Conversation:
    def __init__(self, fleet, client):
        self.fleet = fleet
        self._client = client
        self._messages = []
        self.start_ms = 0
        self.chunks = []

    def run_turn(self, token_count=LATER_MESSAGE_TOKENS, answer_token_count=ANSWER_TOKENS):
        """Returns the response's headers."""
        text = " ".join(random.choices(WORDS, k=token_count))
        self._messages.append({"role": "user", "content": f"{text}\nTell a story about these."})
        body = {"model": MODEL, "messages": list(self._messages), "temperature": 0}
        self._body = request_logprobs(body | {"max_tokens": answer_token_count})
        self.request_id, self.start_ms = secrets.token_hex(8), get_time_ms()
        response = self._client.chat.completions.with_raw_response.create(
            **self._body,
            stream=True,
            extra_body={"ignore_eos": True},
            extra_headers={"X-Request-Id": self.request_id},
        )
        self.chunks = [chunk.model_dump(exclude_none=True) for chunk in response.parse()]
        self._messages.append({"role": "assistant", "content": parse_answer(self.chunks).text})
        return response.headers

    def list_events(self, name, id_suffix=""):
        events, request_id = self.fleet.read_events(self.start_ms), self.request_id + id_suffix
        return [e for e in events if e["event"] == name and e["request_id"] == request_id]

    def count_transferred_tokens(self, is_history):
        events = self.list_events("transfer_end")
        events = [e for e in events if (e["attempt"] > HISTORY_ATTEMPT_OFFSET) == is_history]
        return sum(event["bytes"] for event in events) / TOKEN_BYTES

    def find_engine(self, name):
        return next(engine for engine in self.fleet.engines if engine.name == name)

    def assert_correct_answer(self, engine):
        assert_same_answer(engine.url, self._body | {"ignore_eos": True}, self.chunks)


@pytest.fixture
def conversation(fleet, gateway_url):
    """Its first turn has ended. `pod` and `decode` are the engines of that turn."""
    with openai.OpenAI(base_url=gateway_url + "/v1", api_key="-", max_retries=0) as client:
        conversation = Conversation(fleet, client)
        headers = conversation.run_turn(FIRST_MESSAGE_TOKENS)
        assert headers["X-KV-Path"] == "transfer"
        conversation.pod = conversation.find_engine(headers["X-KV-Pod"])
        [conversation.other_pod] = set(fleet.prefill_engines) - {conversation.pod}
        conversation.decode = conversation.find_engine(conversation.list_events("admit")[0]["node"])
        yield conversation
    fleet.wait_until_ready()


def count_computed_tokens(engines):
    metric = "vllm:prompt_tokens_by_source_total", 'source="local_compute"'
    return sum(fetch_metric(engine.url, *metric) for engine in engines)


def assert_history_was_loaded(conversation, min_token_count):
    *_, end = conversation.list_events("history_load_end")
    assert end["reason"] == "loaded"
    assert conversation.count_transferred_tokens(is_history=True) >= min_token_count


def test_later_turn_loads_the_answer_and_hands_over_only_the_suffix(fleet, conversation):
    token_count = count_computed_tokens(fleet.engines)
    assert conversation.run_turn()["X-KV-Path"] == "transfer"
    assert_history_was_loaded(conversation, ANSWER_TOKENS - BLOCK_TOKENS)
    max_token_count = LATER_MESSAGE_TOKENS + 3 * BLOCK_TOKENS
    assert count_computed_tokens(fleet.engines) - token_count <= max_token_count
    assert conversation.count_transferred_tokens(is_history=False) <= max_token_count
    conversation.assert_correct_answer(conversation.pod)


def test_turn_after_the_loss_of_its_pod_loads_the_history(fleet, conversation, gateway_url):
    survivors = [engine for engine in fleet.engines if engine is not conversation.pod]
    token_count = count_computed_tokens(survivors)
    with apply_fault(fleet, conversation.pod, "kill"):
        wait_until(
            lambda: fetch_metric(gateway_url, "kvhandoff_prefill_instances") == 1, "the exclusion"
        )
        assert conversation.run_turn()["X-KV-Path"] == "transfer"
        assert_history_was_loaded(conversation, FIRST_MESSAGE_TOKENS)
        assert count_computed_tokens(survivors) - token_count < FIRST_MESSAGE_TOKENS
        conversation.assert_correct_answer(conversation.other_pod)


def test_copy_of_an_idle_history_outlasts_both_of_its_first_holders(fleet, conversation):
    # Only a history that takes over 2 s to compute gets a copy.
    pod = conversation.find_engine(conversation.run_turn(FIRST_MESSAGE_TOKENS)["X-KV-Pod"])
    [other_pod] = set(fleet.prefill_engines) - {pod}
    decode = conversation.find_engine(conversation.list_events("admit")[-1]["node"])
    survivors = [engine for engine in fleet.engines if engine not in (pod, decode)]
    token_count = count_computed_tokens(survivors)
    with apply_fault(fleet, pod, "kill"):
        [end] = wait_until(
            lambda: conversation.list_events("history_load_end", "-copy-1"), "the copy"
        )
        assert end["reason"] == "loaded"
        assert end["node"].startswith(other_pod.name)
        wait_until(lambda: count_computed_tokens(survivors) > token_count, "the copy's suffix")
        with apply_fault(fleet, decode, "pause"):
            assert conversation.run_turn()["X-KV-Path"] == "transfer"
        max_token_count = LATER_MESSAGE_TOKENS + ANSWER_TOKENS + 4 * BLOCK_TOKENS
        assert count_computed_tokens(survivors) - token_count <= max_token_count
        conversation.assert_correct_answer(other_pod)


def test_draining_instance_offers_the_history_of_a_running_stream(fleet, conversation, gateway_url):
    first_request_id = conversation.request_id
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as undo:
        turn = executor.submit(conversation.run_turn, answer_token_count=4 * ANSWER_TOKENS)
        wait_until(lambda: conversation.request_id != first_request_id, "the turn")
        [output] = wait_until(lambda: conversation.list_events("first_output"), "the first token")
        pod, decode = (conversation.find_engine(output[key]) for key in ("pod", "peer"))
        [other_pod] = set(fleet.prefill_engines) - {pod}
        token_count = count_computed_tokens([other_pod])
        undo.enter_context(apply_fault(fleet, pod, "kill"))
        wait_until(
            lambda: fetch_metric(gateway_url, "kvhandoff_prefill_instances") == 1, "the exclusion"
        )
        drain_ms = get_time_ms()
        os.kill(decode.group.pid, signal.SIGTERM)
        undo.callback(decode.restart)
        turn.result()
        # The loader is a successor of the stream, or a copy.
        [end, *_] = [e for e in fleet.read_events(drain_ms) if e["event"] == "history_load_end"]
        assert (end["reason"], end["pod"]) == ("loaded", decode.name)
        assert count_computed_tokens([other_pod]) - token_count < LATER_MESSAGE_TOKENS
        conversation.assert_correct_answer(other_pod)


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_second_attempt_loads_the_history(fleet, conversation, fault):
    first_request_id = conversation.request_id
    with ThreadPoolExecutor() as executor:
        turn = executor.submit(conversation.run_turn)
        wait_until(lambda: conversation.request_id != first_request_id, "the turn")
        [start] = wait_until(lambda: conversation.list_events("prefill_start"), "the prefill")
        with apply_fault(fleet, conversation.find_engine(start["node"].split("/rank")[0]), fault):
            headers = turn.result()
    assert headers["X-KV-Path"] == "transfer"
    [second_attempt] = conversation.list_events("second_attempt")
    assert_history_was_loaded(conversation, FIRST_MESSAGE_TOKENS)
    conversation.assert_correct_answer(conversation.find_engine(second_attempt["pod"]))


@pytest.mark.parametrize("fault", ["pause", "pause_worker", "kill"])
def test_loss_of_the_source_during_a_load_costs_no_answer(fleet, conversation, fault):
    switch = Path(fleet.options.environment["WITHHOLDING_FILE"])
    first_request_id = conversation.request_id
    with contextlib.ExitStack() as stack:
        stack.enter_context(apply_fault(fleet, conversation.pod, "pause"))
        switch.touch()
        stack.callback(switch.unlink, missing_ok=True)
        turn = stack.enter_context(ThreadPoolExecutor()).submit(conversation.run_turn)
        wait_until(lambda: conversation.request_id != first_request_id, "the turn")
        wait_until(lambda: conversation.count_transferred_tokens(is_history=True), "a part")
        stack.enter_context(apply_fault(fleet, conversation.decode, fault))
        switch.unlink()
        turn.result()
    assert conversation.count_transferred_tokens(is_history=True) < FIRST_MESSAGE_TOKENS
    conversation.assert_correct_answer(conversation.other_pod)
    # The next turn reads whatever the failed load has left in the prefix caches.
    conversation.run_turn(200)
    conversation.assert_correct_answer(conversation.other_pod)
