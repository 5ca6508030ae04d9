"""A load's outcome reaches the decode agent and the scheduler between steps."""

import socket

import pytest

from handoffs import (
    OUTPUT_TOKEN_COUNT,
    assert_computed_locally,
    assert_transferred,
    create_prompt,
    run_decode,
    run_for,
    run_prefill,
    run_until,
    run_until_empty,
)
from kvhandoff.vllm import _loads
from kvhandoff.vllm._messages import ReportLoad
from synthetic_layers import AttentionLayer

PROMPT = create_prompt(100)
# With 8 ranks, each head is relayed to three of them.
LAYERS = [AttentionLayer(2)] * 3


def start_waiting_load(gateway, relay=None, rank_count=1, **options):
    """Returns the prefill engine, which has run no step, and the decode instance's request."""
    prefill = gateway.start_engine("kv_producer", layers=LAYERS)
    arguments = {"tensor_parallel_size": rank_count}
    decode = gateway.start_engine(
        "kv_consumer", is_asynchronous=True, arguments=arguments, layers=LAYERS, **options
    )
    _, request = gateway.start_handoff(prefill, decode, PROMPT, relay)
    run_until(decode.count_used_blocks, decode)
    decode.run_step()
    return prefill, request


@pytest.mark.parametrize("rank_count", [1, 2, 8])
@pytest.mark.parametrize("has_device", [False, True])
def test_complete_load_is_ready_after_the_next_output(gateway, has_device, rank_count):
    prefill, request = start_waiting_load(gateway, None, rank_count, has_device=has_device)
    decode = request.engine
    run_for(1, prefill)
    # This processes the output of a step that the workers ran before the prefill.
    decode.run_step()
    assert decode.scheduler.finished_recving_kv_req_ids == {request.response.request.request_id}
    run_until_empty(prefill, decode)
    assert_transferred(request.response)
    assert request.response.has_expected_tokens()


@pytest.mark.parametrize("step_count", range(3))
def test_abort_between_the_two_reports_of_a_load_frees_its_pages_once(gateway, step_count):
    prefill, request = start_waiting_load(gateway, staging_page_count=4)
    decode = request.engine
    run_for(0.3, prefill)
    for _ in range(step_count):
        decode.run_step()
    decode.abort_request(request.response)
    run_until_empty(prefill, decode)
    prompts = [create_prompt(100, seed) for seed in (1, 2)]
    responses = [
        decode.submit_request(prompt, OUTPUT_TOKEN_COUNT, run_prefill(prefill, prompt))
        for prompt in prompts
    ]
    run_until_empty(prefill, decode)
    for response in responses:
        assert_transferred(response)


def test_complete_load_that_the_gateway_has_abandoned_is_not_used(gateway):
    prefill, request = start_waiting_load(gateway)
    gateway.assign_prefill(request, None)
    run_for(0.3, prefill)
    run_until_empty(prefill, request.engine)
    assert_computed_locally(request.response)


def test_gateway_learns_of_a_failure_during_a_step(gateway, relay):
    prefill, request = start_waiting_load(gateway, relay)
    relay.close()
    run_until(lambda: request.find_report("handoff_ended"))
    gateway.assign_prefill(request, None)
    run_until(lambda: request.response.is_finished, prefill, request.engine)
    assert_computed_locally(request.response)


def test_load_ends_without_a_connection_to_the_engine_core(prefill, decode, monkeypatch):
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        address = "{}:{}".format(*closed_port.getsockname())
        monkeypatch.setattr(
            _loads,
            "ReportLoad",
            lambda *values: ReportLoad(*values)._replace(collector_address=address),
        )
        assert_transferred(run_decode(decode, PROMPT, run_prefill(prefill, PROMPT)))
