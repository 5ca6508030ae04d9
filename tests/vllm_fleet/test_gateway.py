"""The gateway and the connector with real vLLM instances."""

import secrets
import time

import openai
import pytest

from harness.client import Completion, create_body, create_prompt
from harness.engine import MODEL
from harness.faults import apply_fault, list_fallback_delays, wait_for_request
from harness.oracle import (
    assert_same_answer,
    fetch_reference,
    fetch_response,
    parse_answer,
    request_logprobs,
)
from harness.processes import fetch_metric, get_time_ms, wait_until

STORY = "A miller lived by a river, and each spring the water rose a little higher than before. "
QUESTION = "Write a story about this. Use the words café, naïve and 世界."
TOKEN_COUNT = 32

# The client deprecates the route /v1/completions.
pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


@pytest.fixture
def client(gateway_url):
    with openai.OpenAI(base_url=gateway_url + "/v1", api_key="-", max_retries=0) as client:
        yield client


def create_arguments(is_chat):
    """A new prompt of several blocks, with no obvious continuation."""
    text = f"Chapter {secrets.randbelow(10**9)}. {STORY * 20}{QUESTION}"
    prompt = {"messages": [{"role": "user", "content": text}]} if is_chat else {"prompt": text}
    extra_body = {"ignore_eos": True}
    return {
        "model": MODEL,
        "temperature": 0,
        "max_tokens": TOKEN_COUNT,
        **prompt,
        "extra_body": extra_body,
    }


def get_body(arguments):
    return {**arguments, **arguments["extra_body"]}


def get_api(client, arguments):
    return client.chat.completions if "messages" in arguments else client.completions


def start_completion(url, token_count):
    return Completion(url, create_prompt(token_count, has_logprobs=True), timeout_s=120)


def assert_correct_completion(fleet, completion):
    assert (completion.outcome, completion.text) == ("completed", completion.prompt.expected_text)
    body = create_body(completion.prompt)
    assert_same_answer(fleet.decode_engines[0].url, body, completion.chunks)


def assert_correct_prefix_cache(engine, body):
    """Checks the full blocks that an earlier request without log probabilities left in `engine`."""
    hit_count = fetch_metric(engine.url, "vllm:prefix_cache_hits_total")
    response = fetch_response(engine.url, request_logprobs(body))
    assert_same_answer(engine.url, body, [response])
    assert fetch_metric(engine.url, "vllm:prefix_cache_hits_total") > hit_count


@pytest.mark.parametrize("is_chat", [False, True])
@pytest.mark.parametrize("is_streaming", [False, True])
def test_transferred_state_gives_the_answer_of_one_instance(fleet, client, is_chat, is_streaming):
    arguments = request_logprobs(create_arguments(is_chat))
    transfer_count = fleet.count_transfers()
    response = get_api(client, arguments).create(**arguments, stream=is_streaming)
    chunks = [chunk.to_dict() for chunk in (response if is_streaming else [response])]

    assert_same_answer(fleet.decode_engines[0].url, get_body(arguments), chunks)
    assert not any("kv_transfer_params" in chunk for chunk in chunks)
    wait_until(lambda: fleet.count_transfers() == transfer_count + 1, "the transfer's metric")


def test_other_requests_pass_through(client):
    assert [model.id for model in client.models.list()] == [MODEL]
    batch = client.completions.create(model=MODEL, prompt=["One", "Two"], n=2, max_tokens=2)
    assert [choice.index for choice in batch.choices] == [0, 1, 2, 3]
    with pytest.raises(openai.NotFoundError, match="other"):
        client.completions.create(model="other", prompt="One")
    with pytest.raises(openai.BadRequestError, match="4096"):
        client.completions.create(model=MODEL, prompt=STORY * 300, stream=True)


def test_parameters_of_a_client_reach_no_engine(fleet, client):
    arguments = request_logprobs(create_arguments(is_chat=True))
    # vLLM would use these ids instead of the messages.
    parameters = {"prompt_token_ids": [5, 6, 7], "do_remote_decode": True}
    extra_body = {**arguments["extra_body"], "kv_transfer_params": parameters}
    response = client.chat.completions.create(**{**arguments, "extra_body": extra_body}).to_dict()

    assert_same_answer(fleet.decode_engines[0].url, get_body(arguments), [response])


@pytest.mark.parametrize("fault", ["pause", "pause_core"])
def test_request_falls_back_and_the_instance_serves_again(fleet, gateway_url, fault):
    completion = start_completion(gateway_url, 1000)
    engine = wait_for_request(fleet.prefill_engines)
    with apply_fault(fleet, engine, fault) as fault_ms:
        completion.wait_for_end()
    events = fleet.read_events(completion.sent_ms)

    assert_correct_completion(fleet, completion)
    assert completion.headers["X-KV-Path"] == "local_prefill"
    [delays] = list_fallback_delays(events, engine.name, fault_ms, get_time_ms())
    assert delays.from_fault_ms < 2000
    fleet.wait_for_full_service(gateway_url)
    completion = start_completion(gateway_url, 300).wait_for_end()
    assert completion.headers["X-KV-Path"] == "transfer"
    assert_correct_completion(fleet, completion)


@pytest.mark.parametrize(("is_chat", "fault"), [(False, "pause"), (True, "pause_core")])
def test_stream_continues_when_its_decode_instance_is_paused(fleet, client, is_chat, fault):
    arguments = create_arguments(is_chat)
    start_ms = get_time_ms()
    stream = get_api(client, arguments).create(
        **arguments, stream=True, stream_options={"include_usage": True}
    )
    chunks = [next(stream).to_dict() for _ in range(5)]
    with apply_fault(fleet, wait_for_request(fleet.decode_engines), fault):
        chunks += [chunk.to_dict() for chunk in stream]
    reference = fetch_reference(fleet.decode_engines[0].url, get_body(arguments))

    assert parse_answer(chunks).text == parse_answer([reference]).text
    for name in ("prompt_tokens", "completion_tokens", "total_tokens"):
        assert chunks[-1]["usage"][name] == reference["usage"][name]
    assert len({(chunk["id"], chunk["created"]) for chunk in chunks}) == 1
    assert "worker_lost" in [event["event"] for event in fleet.read_events(start_ms)]
    for engine in fleet.decode_engines:
        assert_correct_prefix_cache(engine, get_body(arguments))


def test_aborts_at_every_stage_leave_no_block(fleet, gateway_url):
    """The `gateway_url` fixture checks the blocks."""
    first = Completion(gateway_url, create_prompt(300), timeout_s=120).wait_for_end()
    start_ms = get_time_ms()
    for fraction in (0, 0.3, 0.6, 0.7, 0.8, 0.9, 1.0, 1.2):
        completion = Completion(gateway_url, create_prompt(300, 1000), timeout_s=120)
        time.sleep(fraction * first.get_ttft_ms() / 1000)
        completion.cancel()
        assert completion.wait_for_end().outcome == "cancelled"

    wait_until(lambda: not any(each.count_open_requests() for each in fleet.engines), "aborts", 10)
    for engine in fleet.engines:
        wait_until(lambda engine=engine: not engine.count_scheduled_requests(), "aborts", 10)
    ends = [event for event in fleet.read_events(start_ms) if event["event"] == "finish"]
    assert {event["reason"] for event in ends} == {"cancelled"}


def test_connector_works_behind_vllm_router(fleet):
    pytest.importorskip("vllm_router")
    transfer_count = fleet.count_transfers()
    with fleet.run_router() as url:
        completion = start_completion(url, 300).wait_for_end()

    assert_correct_completion(fleet, completion)
    wait_until(lambda: fleet.count_transfers() == transfer_count + 1, "the transfer's metric")
