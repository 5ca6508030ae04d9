"""The routes other than completions, through the gateway."""

import json
import secrets
import urllib.error
from concurrent.futures import ThreadPoolExecutor

import anthropic
import openai
import pytest

from harness.engine import MODEL
from harness.faults import apply_fault, wait_for_request
from harness.oracle import assert_same_answer, fetch_response, request_logprobs
from harness.processes import fetch_json, fetch_text, wait_until

STORY = "A miller lived by a river, and each spring the water rose a little higher than before. "
TIMEOUT_S = 120

for_each_route = pytest.mark.parametrize("route", ["responses", "messages"])


def create_messages(repeat_count=20):
    text = f"Chapter {secrets.randbelow(10**9)}. {STORY * repeat_count}Write a long story about it."
    return [{"role": "user", "content": text}]


def generate_text(url, route, messages, is_streaming=True, max_tokens=16, **fields):
    """Yields the pieces of the answer, as the route's official client returns them."""
    options = {"api_key": "-", "max_retries": 0, "timeout": TIMEOUT_S}
    arguments = {"model": MODEL, "stream": is_streaming, "extra_body": {"temperature": 0} | fields}
    if route == "responses":
        with openai.OpenAI(base_url=url + "/v1", **options) as client:
            result = client.responses.create(
                input=messages, max_output_tokens=max_tokens, **arguments
            )
            if not is_streaming:
                yield result.output_text
                return
            yield from (each.delta for each in result if each.type == "response.output_text.delta")
    else:
        with anthropic.Anthropic(base_url=url, **options) as client:
            result = client.messages.create(messages=messages, max_tokens=max_tokens, **arguments)
            if not is_streaming:
                yield result.content[0].text
                return
            yield from (each.delta.text for each in result if each.type == "content_block_delta")


def assert_correct_text(fleet, route, messages, text):
    """Also checks the blocks that the request left in the prefix caches."""
    url, salt = fleet.decode_engines[0].url, secrets.token_hex(8)
    assert text == "".join(generate_text(url, route, messages, cache_salt=salt)) != ""
    body = {"model": MODEL, "messages": messages, "max_tokens": 4, "temperature": 0}
    for engine in fleet.decode_engines:
        assert_same_answer(engine.url, body, [fetch_response(engine.url, request_logprobs(body))])


@for_each_route
@pytest.mark.parametrize("is_streaming", [False, True])
def test_route_uses_a_handoff(fleet, gateway_url, route, is_streaming):
    messages, transfer_count = create_messages(), fleet.count_transfers()
    text = "".join(generate_text(gateway_url, route, messages, is_streaming))

    wait_until(lambda: fleet.count_transfers() == transfer_count + 1, "the transfer's metric")
    assert_correct_text(fleet, route, messages, text)


@for_each_route
@pytest.mark.parametrize("role", ["prefill_engines", "decode_engines"])
def test_pause_before_the_first_token_costs_only_time(fleet, gateway_url, route, role):
    messages = create_messages(repeat_count=50)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit("".join, generate_text(gateway_url, route, messages))
        with apply_fault(fleet, wait_for_request(getattr(fleet, role)), "pause"):
            text = future.result()

    assert_correct_text(fleet, route, messages, text)


def test_transferred_tokens_are_not_reported_as_cached(gateway_url):
    body = {"model": MODEL, "input": create_messages(), "max_output_tokens": 2, "stream": True}
    body["cache_salt"] = secrets.token_hex(8)
    stream = fetch_text(gateway_url + "/v1/responses", body, TIMEOUT_S)

    assert "kv_transfer_params" not in stream
    usage = json.loads(stream.rpartition("data: ")[2])["response"]["usage"]
    assert usage["input_tokens_details"]["cached_tokens"] == 0


def test_other_routes_answer_as_an_instance_does(fleet, gateway_url):
    messages = create_messages(repeat_count=1)
    chat = {"model": MODEL, "messages": messages}
    batch = chat | {"messages": [messages] * 2, "max_tokens": 4, "temperature": 0}
    for path, body, key in [
        ("/v1/messages/count_tokens", chat, "input_tokens"),
        ("/v1/chat/completions/batch", batch, "choices"),
    ]:
        expected = fetch_json(fleet.decode_engines[0].url + path, body, TIMEOUT_S)
        assert fetch_json(gateway_url + path, body, TIMEOUT_S)[key] == expected[key]
    body = chat | {"max_tokens": 4, "stream": True}
    assert fetch_text(gateway_url + "/invocations", body, TIMEOUT_S).endswith("data: [DONE]\n\n")
    with pytest.raises(urllib.error.HTTPError, match="404") as error:
        fetch_text(gateway_url + "/load")
    error.value.close()


@for_each_route
def test_client_raises_if_the_instance_dies_in_a_stream_without_replay(fleet, gateway_url, route):
    fields = {"max_tokens": 500, "return_weight_versions": True}
    pieces = generate_text(gateway_url, route, create_messages(), **fields)
    next(pieces)
    with (
        apply_fault(fleet, wait_for_request(fleet.decode_engines), "kill"),
        pytest.raises((openai.APIError, anthropic.APIError), match="decode instance"),
    ):
        list(pieces)
    fleet.wait_until_ready()
