"""vLLM's scheduler gives a stream the steps that it has on a plain instance."""

import pytest
from vllm.v1.outputs import DraftTokenIds

from handoffs import create_prompt, run_prefill, run_until

PROMPT = create_prompt(100)
SPECULATION = {"speculative_config": {"method": "ngram", "num_speculative_tokens": 3}}


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_stream_behind_two_prefills_is_in_every_step(start_engine, prefill, is_asynchronous):
    arguments = {"max_num_batched_tokens": 32}
    decode = start_engine("kv_consumer", None, arguments, is_asynchronous=is_asynchronous)
    *prompts, stream = start_prefills_and_stream(prefill, decode)
    while not any(response.is_finished for response in prompts):
        token_count = stream.computed_token_count
        decode.run_step()
        assert stream.computed_token_count == token_count + 1


def test_stream_behind_two_prefills_keeps_all_proposals(start_engine):
    prefill = start_engine("kv_producer", None, SPECULATION)
    decode = start_engine("kv_consumer", None, SPECULATION | {"max_num_batched_tokens": 32})
    stream = start_prefills_and_stream(prefill, decode)[-1]
    request_id = stream.request.request_id
    decode.scheduler.update_draft_token_ids(DraftTokenIds([request_id], [[5, 6, 7]]))
    assert decode.scheduler.schedule().scheduled_spec_decode_tokens == {request_id: [5, 6, 7]}


def start_prefills_and_stream(prefill, decode):
    """Returns their responses. The first prefill is paused until the others have started."""
    responses = []
    for seed in (1, 2):
        responses.append(decode.submit_request(create_prompt(600, seed), 1))
        run_until(lambda: responses[-1].computed_token_count, decode)
        responses[-1].request.next_decode_eligible_step = 10**9
    stream = decode.submit_request(PROMPT, 200, run_prefill(prefill, PROMPT))
    run_until(lambda: stream.token_ids, decode, prefill)
    for response in responses:
        response.request.next_decode_eligible_step = 0
    return [*responses, stream]


@pytest.mark.parametrize("is_loaded", [True, False], ids=["load", "prefix_hit"])
def test_last_prompt_token_gets_no_placeholder_proposals(start_engine, monkeypatch, is_loaded):
    prefill, decode = (start_engine(role, None, SPECULATION) for role in ("kv_producer", "kv_both"))
    prompt = create_prompt(97)
    ticket = run_prefill(prefill if is_loaded else decode, prompt)
    outputs, schedule = [], decode.scheduler.schedule
    monkeypatch.setattr(
        decode.scheduler, "schedule", lambda: outputs.append(schedule()) or outputs[-1]
    )
    response = decode.submit_request(prompt, 8, ticket if is_loaded else None)
    run_until(lambda: response.computed_token_count, decode)

    assert outputs[-1].num_scheduled_tokens == {response.request.request_id: 1}
    assert outputs[-1].scheduled_spec_decode_tokens == {}
    assert outputs[-1].num_spec_tokens_to_schedule == 3
