"""The gateway as another router's HTTP proxy: behind real vllm-router, and a mock of llm-d."""

import contextlib
import http.client
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Completion, create_body, create_prompt
from harness.engine import download_model
from harness.faults import apply_fault, wait_for_request
from harness.fleet import Fleet, FleetOptions
from harness.oracle import assert_same_answer, fetch_response
from harness.processes import get_time_ms, wait_until

TIMEOUT_S = 120
LLM_D_PARAMETERS = {"do_remote_decode": True, "do_remote_prefill": False} | dict.fromkeys(
    ["remote_engine_id", "remote_block_ids", "remote_host", "remote_port"]
)


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    download_model()
    with contextlib.ExitStack() as stack:
        fleet = Fleet(FleetOptions(tmp_path_factory.mktemp("proxy"), dtype="float32"), stack)
        fleet.wait_until_ready()
        yield fleet


@pytest.fixture
def proxy_url(fleet):
    """Afterwards, fails the test unless every block is free."""
    with fleet.run_proxy() as url:
        assert not any(engine.count_open_requests() for engine in fleet.engines)
        yield url
        fleet.wait_until_ready()
        wait_until(lambda: not any(each.get_cache_usage() for each in fleet.engines), "free blocks")


def create_llm_d_prefill_body(body):
    fields = {"max_tokens": 1, "stream": False, "kv_transfer_params": LLM_D_PARAMETERS}
    return {key: value for key, value in body.items() if key != "logprobs"} | fields


def run_mock_sidecar_prefill(proxy_url, body):
    """Mocks the NIXL protocol of llm-d's sidecar, and returns the parameters for decoding.

    The sidecar keeps its client's Host header, from which Go builds the URL for a proxy. It passes
    any error status to the client.
    """
    connection = http.client.HTTPConnection(proxy_url.removeprefix("http://"), timeout=TIMEOUT_S)
    with contextlib.closing(connection):
        prefill_body = json.dumps(create_llm_d_prefill_body(body))
        connection.request("POST", "http://inference.invalid/v1/completions", prefill_body)
        response = connection.getresponse()
        assert response.status == 200
        return json.load(response).get("kv_transfer_params")


def run_decode(fleet, body, parameters):
    """Checks the answer, and returns `kv_path` if the request has parameters."""
    url = fleet.decode_engines[0].url
    response = fetch_response(url, body | {"kv_transfer_params": parameters})
    assert_same_answer(url, body, [response])
    return parameters and response["kv_transfer_params"]["kv_path"]


def test_parameters_pass_the_check_of_a_mock_llm_d_coordinator(fleet):
    body = create_body(create_prompt(300, has_logprobs=True))
    response = fetch_response(fleet.prefill_engines[0].url, create_llm_d_prefill_body(body))
    parameters = response["kv_transfer_params"]

    assert isinstance(parameters["remote_block_ids"], list)
    assert parameters["remote_block_ids"]
    assert run_decode(fleet, body, parameters) == "transfer"


@pytest.mark.parametrize(("fault_count", "path"), [(0, "transfer"), (1, "transfer"), (2, None)])
def test_mock_llm_d_sidecar_outlasts_paused_instances(fleet, proxy_url, fault_count, path):
    body = create_body(create_prompt(1000, has_logprobs=True))
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as faults:
        future = executor.submit(run_mock_sidecar_prefill, proxy_url, body)
        engines = list(fleet.prefill_engines)
        for _ in range(fault_count):
            engines.remove(engine := wait_for_request(engines))
            faults.enter_context(apply_fault(fleet, engine, "pause"))

        assert run_decode(fleet, body, future.result()) == path


def test_offers_expire_if_the_router_calls_no_decode_instance(proxy_url):
    assert run_mock_sidecar_prefill(proxy_url, create_body(create_prompt(300)))


@pytest.mark.parametrize("fault", ["pause", "pause_core", "pause_worker", "kill"])
def test_vllm_router_gets_the_state_of_a_second_instance(fleet, proxy_url, fault):
    pytest.importorskip("vllm_router")
    transfer_count = fleet.count_transfers()
    with fleet.run_router(["--disable-retries"], proxy_url) as url:
        completion = Completion(url, create_prompt(1000, has_logprobs=True), TIMEOUT_S)
        engine, fault_ms = wait_for_request(fleet.prefill_engines), get_time_ms()
        with apply_fault(fleet, engine, fault):
            completion.wait_for_end()

    assert completion.outcome == "completed"
    body = create_body(completion.prompt)
    assert_same_answer(fleet.decode_engines[0].url, body, completion.chunks)
    [event] = [each for each in fleet.read_events(fault_ms) if each["event"] == "second_attempt"]
    assert event["time_ms"] - fault_ms < 2000
    wait_until(lambda: fleet.count_transfers() == transfer_count + 1, "the transfer's metric")
