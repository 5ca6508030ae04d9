"""A fleet whose instances differ in their limits, and run one adapter at a time."""

import contextlib
import http.client
import json
import urllib.error
import urllib.parse

import pytest

from harness.adapters import write_adapter
from harness.client import Stream, create_body, create_prompt
from harness.engine import download_model
from harness.fleet import Fleet, FleetOptions
from harness.processes import fetch_json, wait_until

ORIGIN = "http://localhost:5173"
TIMEOUT_S = 120
TOOL_REQUEST = {
    "messages": [{"role": "user", "content": "Hello"}],
    "tools": [{"type": "function", "function": {"name": "get_time"}}],
    "max_tokens": 2,
}


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    """Only decode/1 takes long prompts, many log probabilities and automatic tool choice."""
    directory = tmp_path_factory.mktemp("limits")
    flags = ["--allowed-origins", json.dumps([ORIGIN]), "--enable-lora", "--max-cpu-loras=3"]
    flags += ["--max-model-len=1024", "--max-logprobs=2", "--lora-modules"]
    for seed, name in enumerate("abc"):
        flags.append(f"{name}={write_adapter(directory / name, download_model(), seed)}")
    larger_flags = ["--max-model-len=2048", "--max-logprobs=20"]
    larger_flags += ["--enable-auto-tool-choice", "--tool-call-parser=hermes"]
    options = FleetOptions(
        directory,
        prefill_count=1,
        decode_count=2,
        dtype="float32",
        prefill_flags=flags,
        decode_flags=flags,
        engine_flags={"decode/1": larger_flags},
    )
    with contextlib.ExitStack() as stack:
        fleet = Fleet(options, stack)
        fleet.wait_until_ready()
        yield fleet


def test_request_reaches_the_instance_that_can_run_it(fleet, gateway_url):
    requests = [
        ("/v1/completions", create_body(create_prompt(1100, 2))),
        ("/v1/completions", create_body(create_prompt(50, 2)) | {"logprobs": 10}),
        ("/v1/chat/completions", TOOL_REQUEST),
    ]
    for path, body in requests * 3:
        assert fetch_json(gateway_url + path, body, TIMEOUT_S)["choices"]
    assert Stream(gateway_url, TOOL_REQUEST, TIMEOUT_S).wait_for_end().outcome == "completed"
    with pytest.raises(urllib.error.HTTPError, match="400"):
        fetch_json(gateway_url + "/v1/completions", create_body(create_prompt(2100)), TIMEOUT_S)
    assert not [event for event in fleet.read_events() if event["event"].endswith("_degraded")]


def test_adapter_gets_its_instance_or_a_refusal(fleet, gateway_url):
    def start_stream(adapter, max_tokens):
        body = create_body(create_prompt(50, max_tokens)) | {"model": adapter, "ignore_eos": True}
        return Stream(gateway_url, body, TIMEOUT_S)

    streams = []
    for adapter in "ab":
        streams.append(start_stream(adapter, 900))
        wait_until(lambda: streams[-1].text, "the stream's first token")
    statuses = [start_stream(adapter, 2).wait_for_end().status for adapter in "abcabc"]

    assert statuses == [200, 200, 429] * 2
    assert all(stream.end_ms == float("inf") for stream in streams)
    for stream in streams:
        stream.cancel()
    wait_until(lambda: start_stream("c", 2).wait_for_end().status == 200, "a free slot")


@pytest.mark.parametrize("origin", [ORIGIN, "http://localhost:1"])
def test_browser_gets_the_answers_of_an_instance(fleet, gateway_url, origin):
    def send_requests(url):
        headers = {"Origin": origin, "Content-Type": "application/json"}
        preflight_headers = headers | {
            "Access-Control-Request-Method": "POST",
            "Access-Control-Request-Headers": "content-type",
        }
        body = json.dumps(create_body(create_prompt(20, 2)))
        for method, data, values in (("OPTIONS", None, preflight_headers), ("POST", body, headers)):
            connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc)
            with contextlib.closing(connection):
                connection.request(method, "/v1/completions", data, values)
                response = connection.getresponse()
                yield response.status, response.headers["Access-Control-Allow-Origin"]

    assert list(send_requests(gateway_url)) == list(send_requests(fleet.decode_engines[0].url))
