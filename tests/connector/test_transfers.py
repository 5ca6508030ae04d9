"""Handoffs that succeed. The synthetic model checks every KV byte before it uses it."""

import pytest
from vllm.v1.request import RequestStatus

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
from kvhandoff.vllm import _pages
from synthetic_engine import BLOCK_SIZE, PAGE_BYTES
from synthetic_layers import HEAD_COUNT, AttentionLayer


def test_prompts_around_page_and_chunk_boundaries(prefill, decode):
    for token_count in (1, 31, 32, 33, 128, 129, 1000):
        prompt = create_prompt(token_count, seed=token_count)
        assert_transferred(run_decode(decode, prompt, run_prefill(prefill, prompt)))
        run_until_empty(prefill, decode)


@pytest.mark.parametrize("layout", ["LBHNC", "LBNHC", "BLHNC", "BLNHC"])
@pytest.mark.parametrize("staging_page_count", [None, 16])
def test_cache_layouts_with_two_ranks(start_engine, monkeypatch, layout, staging_page_count):
    monkeypatch.setattr(_pages, "STAGING_CHUNK_BYTES", 3 * PAGE_BYTES)
    options = {"layout": layout, "staging_page_count": staging_page_count}
    prefill = start_engine("kv_producer", arguments={"tensor_parallel_size": 2}, **options)
    decode = start_engine(
        "kv_consumer", arguments={"tensor_parallel_size": 2}, block_count=40, **options
    )
    prompt = create_prompt(300)
    assert_transferred(run_decode(decode, prompt, run_prefill(prefill, prompt)))
    assert decode.sum_samples("loaded_bytes") == 2 * 10 * PAGE_BYTES
    run_until_empty(prefill, decode)


@pytest.mark.parametrize("shared_token_count", [100, 320])
def test_prefix_hit_on_prefill(prefill, decode, shared_token_count):
    prompt = create_prompt(320)
    run_decode(prefill, prompt[:shared_token_count], None)
    response = prefill.submit_request(prompt, 1, {"do_remote_decode": True})
    run_until(lambda: response.is_finished, prefill)
    cached_token_count = (shared_token_count - 1) // BLOCK_SIZE * BLOCK_SIZE
    assert response.computed_token_count == len(prompt) - cached_token_count
    assert_transferred(run_decode(decode, prompt, response.parameters))
    run_until_empty(prefill, decode)


@pytest.mark.parametrize(("shared_token_count", "loaded_page_count"), [(100, 7), (320, 1)])
@pytest.mark.parametrize("staging_page_count", [None, 16])
def test_prefix_hit_on_decode_loads_only_the_rest(
    start_engine, shared_token_count, loaded_page_count, staging_page_count
):
    prefill = start_engine("kv_producer", staging_page_count=staging_page_count)
    decode = start_engine("kv_consumer", staging_page_count=staging_page_count)
    prompt = create_prompt(320)
    run_decode(decode, prompt[:shared_token_count], None)
    assert_transferred(run_decode(decode, prompt, run_prefill(prefill, prompt)))
    assert decode.sum_samples("loaded_bytes") == loaded_page_count * PAGE_BYTES
    run_until_empty(prefill, decode)


def test_one_instance_in_both_roles(start_engine):
    first, second = start_engine("kv_both"), start_engine("kv_both")
    for seed, (prefill, decode) in enumerate([(first, second), (second, first)]):
        prompt = create_prompt(100, seed)
        assert_transferred(run_decode(decode, prompt, run_prefill(prefill, prompt)))
    run_until_empty(first, second)


@pytest.mark.parametrize("step_count", [1, 2])
def test_preemption_on_prefill(start_engine, step_count):
    """After two steps the offer exists, but the scheduler has not seen the step's output yet."""
    prefill = start_engine("kv_producer", is_asynchronous=True, staging_page_count=7)
    decode = start_engine("kv_consumer", staging_page_count=7)
    prompt = create_prompt(200)  # It needs all the staging pages.
    response = prefill.submit_request(prompt, 1, {"do_remote_decode": True})
    for _ in range(step_count):
        prefill.run_step()
    prefill.preempt_running_requests()
    run_until(lambda: response.is_finished, prefill)
    assert response.request.num_preemptions == 1
    assert_transferred(run_decode(decode, prompt, response.parameters))
    run_until_empty(prefill, decode)
    assert prefill.sum_samples("events", "offer", "") == HEAD_COUNT


def test_preemption_on_decode_recomputes_without_the_ticket(start_engine, prefill):
    decode = start_engine("kv_consumer", arguments={"max_model_len": 320}, block_count=12)
    prompts = [create_prompt(128, seed) for seed in range(2)]
    responses = [
        decode.submit_request(prompt, 128, run_prefill(prefill, prompt)) for prompt in prompts
    ]
    run_until(lambda: all(response.is_finished for response in responses), decode)
    assert any(response.request.num_preemptions for response in responses)
    assert all(response.has_expected_tokens() for response in responses)
    assert decode.sum_samples("events", "transfer_start", "") == 2 * HEAD_COUNT
    run_until_empty(prefill, decode)


def test_ticket_outlives_claim_timeout_while_decode_has_no_blocks(start_engine):
    prefill = start_engine("kv_producer", {"claim_timeout": 1})
    decode = start_engine("kv_consumer", block_count=34)
    blocker = decode.submit_request(create_prompt(700, seed=1), 320)
    run_until(lambda: blocker.token_ids, decode)
    prompt = create_prompt(500)
    response = decode.submit_request(prompt, OUTPUT_TOKEN_COUNT, run_prefill(prefill, prompt))
    decode.layer_seconds = 0.02  # The blocker then needs 19 s.
    decode.run_step()
    run_for(5, prefill, decode)
    decode.layer_seconds = 0
    assert response.request.status == RequestStatus.WAITING
    decode.abort_request(blocker)
    run_until(lambda: response.is_finished, decode)
    assert_transferred(response)
    run_until_empty(prefill, decode)


def test_parallel_samples_read_the_ticket_once(prefill, decode):
    prompt = create_prompt(200)
    parameters = run_prefill(prefill, prompt)
    responses = [decode.submit_request(prompt, OUTPUT_TOKEN_COUNT, parameters) for _ in range(3)]
    run_until_empty(prefill, decode)
    assert all(response.has_expected_tokens() for response in responses)
    assert decode.sum_samples("events", "transfer_start", "") == HEAD_COUNT
    assert_transferred(responses[0])
    assert all(response.computed_token_count < BLOCK_SIZE for response in responses)


def test_parallel_sample_continues_when_the_first_is_aborted(prefill, decode, relay):
    relay.byte_limit = 0
    prompt = create_prompt(200)
    parameters = relay.redirect_ticket(run_prefill(prefill, prompt))
    first, second = (decode.submit_request(prompt, 1, parameters) for _ in range(2))
    decode.run_step()
    decode.abort_request(first)
    run_until_empty(decode)
    assert second.has_expected_tokens()


def test_loads_wait_for_staging_pages(start_engine):
    prefill = start_engine("kv_producer", staging_page_count=32)
    decode = start_engine("kv_consumer", staging_page_count=8)
    prompts = [create_prompt(200, seed) for seed in range(3)]
    responses = [
        decode.submit_request(prompt, OUTPUT_TOKEN_COUNT, run_prefill(prefill, prompt))
        for prompt in prompts
    ]
    run_until_empty(prefill, decode)
    for response in responses:
        assert_transferred(response)


@pytest.mark.parametrize("page_counts", [(4, 16), (16, 4)])
def test_prompt_larger_than_the_staging_memory_is_computed_locally(start_engine, page_counts):
    prefill = start_engine("kv_producer", staging_page_count=page_counts[0])
    decode = start_engine("kv_consumer", staging_page_count=page_counts[1])
    prompt = create_prompt(200)
    parameters = run_prefill(prefill, prompt) or {"request_id": "without a ticket"}
    assert_computed_locally(run_decode(decode, prompt, parameters))
    run_until_empty(prefill, decode)


@pytest.mark.parametrize("has_device", [False, True])
def test_only_a_staged_load_uses_several_connections(start_engine, relay, has_device):
    """The 16 offers choose among 4 connections at random."""
    options = {"layers": [AttentionLayer(8)] * 3, "has_device": has_device}
    prefill, decode = (start_engine(role, **options) for role in ("kv_producer", "kv_consumer"))
    prompt = create_prompt(600)
    parameters = relay.redirect_ticket(run_prefill(prefill, prompt))
    assert_transferred(run_decode(decode, prompt, parameters))
    assert relay.connection_count in ((2, 3, 4) if has_device else (1,))
