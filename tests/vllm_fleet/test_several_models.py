"""A fleet with two models, which have the same tokenizer and cache layout."""

import contextlib
import urllib.error

import pytest

from harness.client import create_body, create_prompt
from harness.engine import MODEL, download_model
from harness.fleet import Fleet, FleetOptions
from harness.oracle import assert_same_answer, fetch_response, request_logprobs
from harness.processes import fetch_json, fetch_text, wait_until

REQUEST_COUNT = 4
SECOND_FLAGS = ["--served-model-name", "second", "alias", "--hf-overrides", '{"rms_norm_eps":0.01}']


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    download_model()
    options = FleetOptions(
        tmp_path_factory.mktemp("models"),
        prefill_count=2,
        decode_count=2,
        dtype="float32",
        engine_flags={"pod/1": SECOND_FLAGS, "decode/1": SECOND_FLAGS},
    )
    with contextlib.ExitStack() as stack:
        fleet = Fleet(options, stack)
        fleet.wait_until_ready()
        yield fleet


def test_each_name_gets_the_answer_of_its_model(fleet, gateway_url):
    indices_by_name = {MODEL: 0, "second": 1, "alias": 1}
    for _ in range(REQUEST_COUNT):
        prompt = create_prompt(200, 4)
        for name, index in indices_by_name.items():
            body = create_body(prompt) | {"model": name}
            response = fetch_response(gateway_url, request_logprobs(body))
            assert_same_answer(fleet.decode_engines[index].url, body, [response])

    wait_until(lambda: fleet.count_transfers() >= 2 * REQUEST_COUNT, "the transfers")
    models = fetch_json(gateway_url + "/v1/models")["data"]
    assert {model["id"] for model in models} == set(indices_by_name)


def test_unknown_name_gets_the_error_of_an_instance(fleet, gateway_url):
    def fetch_error(url):
        with pytest.raises(urllib.error.HTTPError) as result:
            fetch_text(url + "/v1/completions", {"model": "third", "prompt": "a"})
        return result.value.code, result.value.read()

    assert fetch_error(gateway_url) == fetch_error(fleet.decode_engines[0].url)
