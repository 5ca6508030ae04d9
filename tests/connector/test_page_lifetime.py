"""A cache page or staging page is reused only after each device copy that accesses it has ended."""

import pytest

from handoffs import (
    OUTPUT_TOKEN_COUNT,
    assert_transferred,
    create_prompt,
    run_decode,
    run_for,
    run_prefill,
    run_until,
    run_until_empty,
)
from synthetic_layers import HEAD_COUNT

PROMPT = create_prompt(100, seed=1)
OTHER_PROMPT = create_prompt(100, seed=2)
PROMPT_PAGE_COUNT = 4


@pytest.fixture
def prefill(start_engine):
    return start_engine("kv_producer", has_device=True)


@pytest.fixture
def decode(start_engine):
    return start_engine("kv_consumer", has_device=True)


def abort_prefill_with_queued_copy(engine, is_preempted):
    engine.device.pause()
    response = engine.submit_request(OTHER_PROMPT, 1, {"do_remote_decode": True})
    engine.run_step()
    if is_preempted:
        engine.preempt_running_requests()
    engine.abort_request(response)


@pytest.mark.parametrize("is_preempted", [False, True])
@pytest.mark.parametrize("staging_page_count", [PROMPT_PAGE_COUNT, 16])
def test_copy_of_an_aborted_prefill_does_not_overwrite_a_load(
    start_engine, prefill, staging_page_count, is_preempted
):
    engine = start_engine("kv_both", is_asynchronous=True, staging_page_count=staging_page_count)
    parameters = run_prefill(prefill, PROMPT)
    abort_prefill_with_queued_copy(engine, is_preempted)
    response = engine.submit_request(PROMPT, OUTPUT_TOKEN_COUNT, parameters)
    run_for(0.2, engine, prefill)
    engine.device.resume()
    run_until_empty(engine, prefill)
    assert_transferred(response)
    assert response.has_expected_tokens()


def test_copy_of_a_preempted_prefill_does_not_overwrite_a_load(start_engine, prefill):
    engine = start_engine("kv_both", is_asynchronous=True, staging_page_count=16)
    parameters = run_prefill(prefill, PROMPT)
    preempted = engine.submit_request(create_prompt(380), 1, {"do_remote_decode": True})
    engine.run_step()
    engine.run_step()
    engine.device.pause()
    engine.run_step()
    engine.preempt_running_requests()
    # Without a prefix hit, the preempted request takes three more steps.
    preempted.request.skip_reading_prefix_cache = True
    engine.run_step()
    response = engine.submit_request(PROMPT, OUTPUT_TOKEN_COUNT, parameters)
    run_for(0.2, engine, prefill)
    engine.device.resume()
    run_until(lambda: response.is_finished and preempted.is_finished, engine, prefill)
    assert_transferred(response)
    assert response.has_expected_tokens()


def test_aborted_prefill_keeps_its_cache_pages_until_its_copy_ends(start_engine):
    engine = start_engine("kv_producer", is_asynchronous=True, staging_page_count=16)
    abort_prefill_with_queued_copy(engine, is_preempted=False)
    run_for(0.2, engine)
    assert engine.count_used_blocks() == PROMPT_PAGE_COUNT
    engine.device.resume()
    run_until_empty(engine)


def test_aborted_load_keeps_its_pages_until_its_copy_ends(start_engine, prefill):
    decode = start_engine("kv_consumer", staging_page_count=PROMPT_PAGE_COUNT)
    decode.device.pause()
    aborted = decode.submit_request(OTHER_PROMPT, 1, run_prefill(prefill, OTHER_PROMPT))
    run_until(lambda: prefill.count_used_blocks() == 0, prefill, decode)
    run_for(0.05, decode)
    decode.abort_request(aborted)
    response = decode.submit_request(PROMPT, OUTPUT_TOKEN_COUNT, run_prefill(prefill, PROMPT))
    run_for(0.2, prefill, decode)
    assert decode.count_used_blocks() == PROMPT_PAGE_COUNT
    assert decode.sum_samples("events", "transfer_start", "") == HEAD_COUNT
    decode.device.resume()
    run_until_empty(prefill, decode)
    assert_transferred(response)


def test_released_offer_keeps_its_pages_until_its_copy_ends(start_engine, decode):
    prefill = start_engine("kv_producer", staging_page_count=PROMPT_PAGE_COUNT)
    prefill.device.pause()
    decode.abort_request(decode.submit_request(OTHER_PROMPT, 1, run_prefill(prefill, OTHER_PROMPT)))
    run_for(0.2, prefill, decode)
    assert prefill.count_used_blocks() == PROMPT_PAGE_COUNT
    prefill.device.resume()
    run_until_empty(prefill, decode)
    assert_transferred(run_decode(decode, PROMPT, run_prefill(prefill, PROMPT)))


def test_load_that_waits_for_the_device_delays_no_other_copy(gateway):
    prefill, late_prefill = (gateway.start_engine("kv_producer") for _ in range(2))
    decode = gateway.start_engine("kv_consumer", has_device=True)
    _, first = gateway.start_handoff(late_prefill, decode, PROMPT)
    run_until(decode.count_used_blocks, decode)
    second = decode.submit_request(
        OTHER_PROMPT, OUTPUT_TOKEN_COUNT, run_prefill(prefill, OTHER_PROMPT)
    )
    with decode.device.record_unfinished_work() as completion:
        decode.run_step()
    try:
        run_until(lambda: prefill.count_used_blocks() == 0, prefill, decode)
        run_until(lambda: first.response.is_finished, late_prefill, decode)
        assert second.token_ids == []
    finally:
        completion.set()
    run_until_empty(late_prefill, decode)
    assert_transferred(first.response)
    assert_transferred(second)
