"""Which waits count towards `DEADLOCK_TIMEOUT`, and whose progress resets it."""

from concurrent.futures import Future
from unittest.mock import Mock

from vllm.sampling_params import StructuredOutputsParams
from vllm.v1.request import RequestStatus

from handoffs import (
    OUTPUT_TOKEN_COUNT,
    assert_transferred,
    create_prompt,
    run_for,
    run_prefill,
    run_until,
    run_until_empty,
)
from kvhandoff.vllm._decode_scheduler import DEADLOCK_TIMEOUT

# Each needs 19 pages, so a cache of `BLOCK_COUNT` pages holds one.
PROMPTS = [create_prompt(600, seed) for seed in range(2)]
BLOCK_COUNT = 34
PRIORITY_POLICY = {"scheduling_policy": "priority"}


def test_continuous_urgent_requests_do_not_prolong_a_deadlock(start_engine):
    engines = [
        start_engine("kv_both", arguments=PRIORITY_POLICY, block_count=BLOCK_COUNT) for _ in PROMPTS
    ]
    tickets = [run_prefill(*pair) for pair in zip(engines, PROMPTS, strict=True)]
    responses = [
        engine.submit_request(prompt, OUTPUT_TOKEN_COUNT, ticket)
        for engine, prompt, ticket in zip(engines[::-1], PROMPTS, tickets, strict=True)
    ]

    def submit_urgent_requests_until_finished():
        for engine in engines:
            engine.submit_request(create_prompt(10), 1, inputs={"priority": -1})
        return all(response.is_finished for response in responses)

    run_until(submit_urgent_requests_until_finished, *engines)
    assert all(response.has_expected_tokens() for response in responses)
    run_until_empty(*engines)


def test_handoff_behind_an_earlier_urgent_request_keeps_its_ticket(start_engine, prefill):
    decode = start_engine("kv_consumer", arguments=PRIORITY_POLICY, block_count=BLOCK_COUNT)
    blocker = decode.submit_request(PROMPTS[0], 400, inputs={"priority": -1})
    run_until(lambda: blocker.token_ids, decode)
    parameters = run_prefill(prefill, PROMPTS[1])
    response = decode.submit_request(PROMPTS[1], OUTPUT_TOKEN_COUNT, parameters)
    decode.layer_seconds = 0.01
    run_for(DEADLOCK_TIMEOUT + 0.5, prefill, decode)
    decode.layer_seconds = 0
    decode.abort_request(blocker)
    run_until(lambda: response.is_finished, decode)
    assert_transferred(response)


def submit_request_with_pending_grammar(engine, prompt, parameters):
    """Returns the response, and the future of the grammar's compilation."""
    constraint = StructuredOutputsParams(regex=".*")
    response = engine.submit_request(
        prompt, OUTPUT_TOKEN_COUNT, parameters, structured_outputs=constraint
    )
    future = response.request.structured_output_request.grammar = Future()
    assert response.request.status not in (RequestStatus.WAITING, RequestStatus.RUNNING)
    return response, future


def test_handoff_keeps_its_ticket_while_its_grammar_compiles(prefill, decode):
    parameters = run_prefill(prefill, PROMPTS[0])
    response, future = submit_request_with_pending_grammar(decode, PROMPTS[0], parameters)
    run_for(DEADLOCK_TIMEOUT + 0.5, prefill, decode)
    future.set_result(Mock(is_terminated=lambda: False))
    run_until(lambda: response.is_finished, decode)
    assert_transferred(response)


def test_deadlock_ends_although_vllm_has_not_seen_a_compiled_grammar(start_engine):
    """vLLM updates no status behind the first request of its queue that does not fit."""
    engines = [start_engine("kv_both", block_count=BLOCK_COUNT) for _ in PROMPTS]
    tickets = [run_prefill(*pair) for pair in zip(engines, PROMPTS, strict=True)]
    responses = []
    for engine, prompt, ticket in zip(engines[::-1], PROMPTS, tickets, strict=True):
        responses.append(engine.submit_request(create_prompt(600, seed=2), OUTPUT_TOKEN_COUNT))
        response, future = submit_request_with_pending_grammar(engine, prompt, ticket)
        future.set_result(Mock(is_terminated=lambda: False))
        responses.append(response)
    run_until(lambda: all(response.is_finished for response in responses), *engines)
    assert all(response.has_expected_tokens() for response in responses)
