"""A fleet that schedules by priority, and in which only some instances have a LoRA adapter."""

import contextlib

import pytest

from harness.adapters import write_adapter
from harness.client import Stream, create_body, create_prompt
from harness.engine import MODEL, download_model
from harness.fleet import Fleet, FleetOptions
from harness.oracle import assert_same_answer, fetch_response, request_logprobs
from harness.processes import fetch_json, fetch_text, wait_until

REQUEST_COUNT = 4


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    download_model()
    options = FleetOptions(
        tmp_path_factory.mktemp("adapters"),
        prefill_count=1,
        decode_count=3,
        dtype="float32",
        prefill_flags=["--enable-lora", "--scheduling-policy=priority"],
        decode_flags=["--enable-lora"],
        environment={"VLLM_ALLOW_RUNTIME_LORA_UPDATING": "1"},
    )
    with contextlib.ExitStack() as stack:
        fleet = Fleet(options, stack)
        fleet.wait_until_ready()
        yield fleet


def test_requests_and_the_model_list_follow_the_adapter(fleet, gateway_url, tmp_path):
    directory = write_adapter(tmp_path / "adapter", download_model(), seed=1)

    def change_adapter(action, engine):
        body = {"lora_name": "tenant", "lora_path": str(directory)}
        fetch_text(f"{engine.url}/v1/{action}_lora_adapter", body, timeout_s=120)

    def list_models():
        return [model["id"] for model in fetch_json(gateway_url + "/v1/models")["data"]]

    change_adapter("load", fleet.prefill_engines[0])
    engines = [*fleet.decode_engines, fleet.decode_engines[0]]
    for engine in engines:
        change_adapter("load", engine)
        for _ in range(REQUEST_COUNT):
            assert list_models() == [MODEL, "tenant"]
            body = create_body(create_prompt(200, 4)) | {"model": "tenant"}
            response = fetch_response(gateway_url, request_logprobs(body))
            assert_same_answer(engine.url, body, [response])
        change_adapter("unload", engine)
        assert list_models() == [MODEL]

    # On the CPU, an adapter makes a prefill 5 times slower. The work model has no adapter cost, so
    # the first request looks like one on a slow device and can be rescued.
    expected_count = len(engines) * REQUEST_COUNT - 1
    wait_until(lambda: fleet.count_transfers() >= expected_count, "the transfers")
    assert not [event for event in fleet.read_events() if event["event"].endswith("_degraded")]


def test_priority_header_orders_the_prefill_queue(fleet, gateway_url):
    def start_stream(headers):
        return Stream(gateway_url, create_body(create_prompt(700, 2)), 120, headers)

    streams = [start_stream({}) for _ in range(REQUEST_COUNT)]
    wait_until(lambda: fleet.prefill_engines[0].count_open_requests() == len(streams), "the queue")
    streams.append(start_stream({"X-Vllm-Priority": "-10"}))

    assert {stream.wait_for_end().outcome for stream in streams} == {"completed"}
    events = fleet.read_events(streams[0].sent_ms)
    order = [event["request_id"] for event in events if event["event"] == "prefill_end"]
    assert order.index(streams[-1].request_id) <= 1
