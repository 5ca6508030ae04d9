"""No client gets a cut answer as complete."""

import contextlib
import json
import urllib.error
from concurrent.futures import ThreadPoolExecutor

import pytest
import vllm

from harness.engine import MODEL, download_model
from harness.fleet import Fleet, FleetOptions
from harness.processes import fetch_json, fetch_metric, fetch_text, wait_until

TIMEOUT_S = 120
MESSAGES = [{"role": "user", "content": "Count from one to a thousand in words."}]
LONG_CHAT = {"model": MODEL, "messages": MESSAGES, "max_tokens": 1000, "temperature": 0}
LONG_RESPONSE = {"model": MODEL, "input": MESSAGES, "max_output_tokens": 1000, "ignore_eos": True}
BEAM_SEARCH = {"model": MODEL, "prompt": "One, two,", "use_beam_search": True, "n": 2}


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    download_model()
    options = FleetOptions(
        tmp_path_factory.mktemp("aborts"),
        prefill_count=1,
        dtype="float32",
        environment={"VLLM_SERVER_DEV_MODE": "1", "VLLM_ENABLE_COHERE_API": "1"},
    )
    with contextlib.ExitStack() as stack:
        fleet = Fleet(options, stack)
        fleet.wait_until_ready()
        yield fleet


def fetch_aborted_answer(fleet, url, body):
    """Returns the status and the body of a request that is aborted after ten tokens."""
    [engine] = fleet.decode_engines

    def count_tokens():
        return fetch_metric(engine.url, "vllm:generation_tokens_total")

    token_count = count_tokens() + 10
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(fetch_text, url, body, TIMEOUT_S)
        wait_until(lambda: count_tokens() >= token_count or future.done(), "ten tokens")
        engine.abort_requests()
        try:
            return 200, future.result()
        except urllib.error.HTTPError as error:
            with error:
                return error.code, error.read().decode()


@pytest.mark.parametrize("uses_proxy", [False, True])
def test_aborted_answer_fails_behind_another_router(fleet, uses_proxy):
    pytest.importorskip("vllm_router")
    with (
        fleet.run_proxy() as proxy_url,
        fleet.run_router(["--disable-retries"], proxy_url if uses_proxy else "") as url,
    ):
        for path, body in [("/v1/responses", LONG_RESPONSE), ("/v1/chat/completions", LONG_CHAT)]:
            status, text = fetch_aborted_answer(fleet, url + path, body)
            assert status >= 500, text
            status, text = fetch_aborted_answer(fleet, url + path, body | {"stream": True})
            last_line = [line for line in text.splitlines() if line.startswith("data: {")][-1]
            assert "aborted" in json.loads(last_line.removeprefix("data: "))["error"]["message"]


def test_beam_search_is_served_and_fails_after_an_abort(fleet, gateway_url):
    body = BEAM_SEARCH | {"max_tokens": 4, "temperature": 0}
    actual, expected = (
        [choice["text"] for choice in fetch_json(url + "/v1/completions", body, 60)["choices"]]
        for url in (gateway_url, fleet.decode_engines[0].url)
    )
    assert actual == expected
    body |= {"max_tokens": 500}
    assert fetch_aborted_answer(fleet, gateway_url + "/v1/completions", body)[0] == 503


def test_cohere_route_is_served_and_fails_after_an_abort(fleet, gateway_url):
    pytest.importorskip("cohere")
    url = gateway_url + "/cohere/v2/chat"
    assert fetch_json(url, LONG_CHAT | {"max_tokens": 4}, 60)["finish_reason"] == "MAX_TOKENS"
    assert fetch_aborted_answer(fleet, url, LONG_CHAT)[0] == 503
    _, text = fetch_aborted_answer(fleet, url, LONG_CHAT | {"stream": True})
    assert '"finish_reason": "ERROR"' in text


def test_stop_string_completes_a_response(gateway_url):
    body = LONG_RESPONSE | {"stop": " ", "temperature": 0}
    response = fetch_json(gateway_url + "/v1/responses", body, TIMEOUT_S)
    assert response["status"] == "completed"
    assert response["usage"]["output_tokens"] < 10


@pytest.mark.skipif(vllm.__version_tuple__ >= (0, 36), reason="vLLM answers 400 to this top_k")
def test_failed_stream_of_responses_gets_status_500(gateway_url):
    body = LONG_RESPONSE | {"stream": True, "top_k": 2**70}  # The engine cannot encode it.
    with pytest.raises(urllib.error.HTTPError, match="500") as error:
        fetch_text(gateway_url + "/v1/responses", body, TIMEOUT_S)
    error.value.close()
