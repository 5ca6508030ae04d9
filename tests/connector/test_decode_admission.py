"""A request that a decode instance has admitted keeps its stream slot and its pages."""

import pytest
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.request import RequestStatus

from handoffs import assert_transferred, create_prompt, run_for, run_until, run_until_empty
from kvhandoff.vllm import _decode_scheduler
from synthetic_layers import BLOCK_SIZE

SHORT_PROMPT = create_prompt(10)
# Longer than the stall timeout of a decode agent.
STALL_TEST_DURATION = 2


@pytest.fixture(autouse=True)
def reserve_short_outputs(monkeypatch):
    monkeypatch.setattr(_decode_scheduler, "INITIAL_OUTPUT_TOKENS", 4)


def start_stream(gateway, engine, seed, max_tokens):
    """It reserves one page, whatever `max_tokens` is."""
    stream = gateway.dispatch_decode(engine, create_prompt(10, seed), max_tokens, ignore_eos=False)
    gateway.assign_prefill(stream, None)
    return stream.response


def is_preempted(response):
    return response.request.status == RequestStatus.PREEMPTED


def start_preempted_stream(gateway, **options):
    """Returns the engine and two streams. The second one has to recompute 4 of the 8 pages."""
    decode = gateway.start_engine("kv_consumer", block_count=9, **options)
    streams = [start_stream(gateway, decode, seed, 200) for seed in (1, 2)]
    run_until(lambda: is_preempted(streams[1]), decode)
    return decode, streams


def describe_batch(prompt_count, token_count):
    return {"batch_prompt_count": prompt_count, "batch_token_count": token_count}


@pytest.mark.parametrize(
    ("parameters", "reason"),
    [
        ({"sample_count": 15}, None),
        ({"sample_count": 16}, "streams"),
        (describe_batch(16, 200), "streams"),
        (describe_batch(4, 200) | {"sample_count": 4}, "streams"),
        (describe_batch(3, 100 + 2 * 380), None),
        (describe_batch(3, 100 + 2 * 500), "memory"),
    ],
)
def test_first_sequence_is_admitted_only_if_all_fit(gateway, parameters, reason):
    """The samples fit only because they share the 3 full pages of their prompt."""
    decode = gateway.start_engine("kv_consumer", block_count=32)
    assert gateway.dispatch_decode(decode, SHORT_PROMPT).find_report("arrived") is not None
    request = gateway.dispatch_decode(decode, create_prompt(100, seed=1), parameters=parameters)
    refusal = request.find_report("refused")
    assert (refusal.reason if refusal else None) == reason


def test_samples_need_pages_for_their_outputs(gateway):
    decode = gateway.start_engine("kv_consumer", block_count=32)
    gateway.dispatch_decode(decode, SHORT_PROMPT)
    request = gateway.dispatch_decode(decode, SHORT_PROMPT, 300, parameters={"sample_count": 4})
    assert request.find_report("refused").reason == "memory"


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_no_request_is_admitted_while_a_stream_is_preempted(gateway, is_asynchronous):
    decode, streams = start_preempted_stream(gateway, is_asynchronous=is_asynchronous)
    refused = gateway.dispatch_decode(decode, SHORT_PROMPT)
    assert refused.find_report("refused").reason == "memory"
    decode.abort_request(refused.response)
    decode.abort_request(streams[1])
    decode.run_step()
    assert gateway.dispatch_decode(decode, SHORT_PROMPT).find_report("arrived") is not None


def test_resumed_stream_reserves_the_pages_that_it_has_yet_to_recompute(gateway):
    arguments = {"max_num_batched_tokens": BLOCK_SIZE, "enable_prefix_caching": False}
    decode, streams = start_preempted_stream(gateway, arguments=arguments)
    decode.abort_request(streams[0])
    decode.run_step()
    assert decode.count_used_blocks() == 1
    decode.control.send_message()
    assert decode.control.load.free_tokens == 4 * BLOCK_SIZE


@pytest.mark.parametrize("is_asynchronous", [False, True])
@pytest.mark.parametrize("has_handoff", [False, True])
def test_admitted_request_passes_a_preempted_stream(gateway, has_handoff, is_asynchronous):
    prefill = gateway.start_engine("kv_producer")
    decode = gateway.start_engine("kv_consumer", block_count=9, is_asynchronous=is_asynchronous)
    streams = [start_stream(gateway, decode, seed, 200) for seed in (1, 2)]
    request = gateway.dispatch_decode(decode, SHORT_PROMPT)
    run_until(lambda: is_preempted(streams[1]), decode)
    source = gateway.dispatch_prefill(prefill, SHORT_PROMPT) if has_handoff else None
    gateway.assign_prefill(request, source)
    run_until(lambda: request.response.is_finished or streams[0].is_finished, prefill, decode)
    assert not streams[0].is_finished
    run_until_empty(prefill, decode, timeout=10)
    assert all(each.has_expected_tokens() for each in (*streams, request.response))


def preempt_stream_beside_a_load(gateway, **options):
    """The load holds 6 of 8 pages, and the returned prefill engine has run no step."""
    prefill = gateway.start_engine("kv_producer", {"progress_timeout": 30})
    decode = gateway.start_engine("kv_consumer", block_count=9, **options)
    stream = start_stream(gateway, decode, 1, 100)
    _, request = gateway.start_handoff(prefill, decode, create_prompt(5 * BLOCK_SIZE + 10))
    run_until(lambda: is_preempted(stream), decode)
    return prefill, decode, stream, request


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_stream_that_waits_for_the_pages_of_a_load_is_no_stall(gateway, is_asynchronous):
    prefill, decode, stream, request = preempt_stream_beside_a_load(
        gateway, is_asynchronous=is_asynchronous
    )
    run_for(STALL_TEST_DURATION, decode)
    decode.control.send_message()
    assert is_preempted(stream)
    assert not decode.control.load.is_stalled
    run_until_empty(prefill, decode, timeout=10)
    assert_transferred(request.response)
    assert stream.has_expected_tokens()


@pytest.mark.parametrize("is_paused", [False, True])
def test_engine_that_hangs_or_pauses_beside_a_load_is_stalled(gateway, is_paused):
    _, decode, _, _ = preempt_stream_beside_a_load(gateway)
    if is_paused:
        decode.scheduler.set_pause_state(PauseState.PAUSED_ALL)
    engines = [decode] if is_paused else []
    run_until(lambda: decode.control.load.is_stalled, *engines, timeout=STALL_TEST_DURATION)
