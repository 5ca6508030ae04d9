"""Requests that a gateway sends to both instances at once."""

import random

import pytest
import vllm.envs
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.request import RequestStatus

from handoffs import (
    assert_computed_locally,
    assert_transferred,
    create_prompt,
    run_decode,
    run_for,
    run_prefill,
    run_until,
    run_until_empty,
)
from synthetic_engine import PAGE_BYTES
from synthetic_layers import AttentionLayer, RecurrentLayer

# Eight steps, and two parts of 16 pages each.
PROMPT = create_prompt(1000)
PART_PAGE_COUNT = 16
STEPS_PER_PART = 4
SHORT_PROMPT = create_prompt(100, seed=1)


@pytest.fixture
def prefill(gateway):
    return gateway.start_engine("kv_producer")


@pytest.fixture
def decode(gateway, prefill):
    return gateway.start_engine("kv_consumer")


def run_steps(engine, step_count):
    for _ in range(step_count):
        engine.run_step()


def get_received_share(request):
    report = request.find_report("loading")
    return report.received_share if report else 0


def test_proxied_prefill_returns_its_handoff_for_the_other_router(gateway, prefill, decode):
    source = gateway.dispatch_prefill(prefill, PROMPT, parameters={"is_proxied": True})
    run_until(lambda: source.response.is_finished and source.find_report("computed"), prefill)
    assert source.response.parameters["remote_block_ids"]
    assert_transferred(run_decode(decode, PROMPT, source.response.parameters))
    run_until_empty(prefill, decode)


@pytest.mark.parametrize("has_device", [False, True])
@pytest.mark.parametrize("rank_count", [1, 2])
def test_transfer_overlaps_prefill(gateway, has_device, rank_count):
    options = {"has_device": has_device, "arguments": {"tensor_parallel_size": rank_count}}
    prefill = gateway.start_engine("kv_producer", **options)
    decode = gateway.start_engine("kv_consumer", **options)
    source, request = gateway.start_handoff(prefill, decode, PROMPT)
    run_steps(prefill, STEPS_PER_PART)
    run_until(lambda: get_received_share(request) == 0.5, decode)
    assert source.response.computed_token_count == 512
    run_until_empty(prefill, decode)
    assert_transferred(request.response)
    assert request.response.has_expected_tokens()
    assert source.find_report("computed") is not None
    assert request.find_report("first_token").used_transfer


def test_long_step_between_two_parts_is_no_stall(gateway, prefill, decode):
    _, request = gateway.start_handoff(prefill, decode, PROMPT)
    run_steps(prefill, STEPS_PER_PART)
    run_until(lambda: get_received_share(request) == 0.5, decode)
    prefill.run_step()  # Otherwise that wait would count as a part of the first long layer.
    prefill.layer_seconds = 0.8
    prefill.run_step()
    prefill.layer_seconds = 0
    run_until_empty(prefill, decode)
    assert_transferred(request.response)


def test_handoff_does_not_wait_for_a_long_local_prefill(gateway, prefill, decode):
    local = gateway.dispatch_decode(decode, PROMPT, request_id=b"local")
    gateway.assign_prefill(local, None)
    run_until(lambda: local.response.computed_token_count > 0, decode)
    _, request = gateway.start_handoff(prefill, decode, SHORT_PROMPT)
    prefill.run_step()
    decode.layer_seconds = 0.05
    run_until(lambda: request.response.request.num_output_tokens > 0, decode)
    assert local.response.computed_token_count < len(PROMPT)
    decode.layer_seconds = 0
    run_until_empty(prefill, decode)
    assert_transferred(request.response)


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_stream_that_started_behind_a_local_prefill_misses_no_step(
    gateway, prefill, is_asynchronous
):
    arguments = {"max_num_batched_tokens": 32}
    decode = gateway.start_engine(
        "kv_consumer", arguments=arguments, is_asynchronous=is_asynchronous
    )
    local = decode.submit_request(create_prompt(1000, seed=2), 1)
    decode.run_step()
    stream = decode.submit_request(SHORT_PROMPT, 20, run_prefill(prefill, SHORT_PROMPT))
    run_until(lambda: stream.request.num_computed_tokens > 0, decode)
    run_until_empty(prefill)
    run_until(lambda: stream.token_ids, decode)
    run_steps(decode, 3)
    token_count = len(stream.token_ids)
    run_steps(decode, 3)
    assert not local.is_finished
    assert len(stream.token_ids) == token_count + 3


def test_offers_outlast_a_slow_tokenizer_on_decode(gateway, prefill, decode):
    source = gateway.dispatch_prefill(prefill, PROMPT)
    run_until(lambda: source.response.is_finished, prefill)
    for _ in range(8):
        run_for(0.5, prefill)
        prefill.control.send_message()
        decode.control.send_message()
    request = gateway.dispatch_decode(decode, PROMPT)
    gateway.assign_prefill(request, source)
    run_until_empty(prefill, decode)
    assert_transferred(request.response)


def test_silent_data_path_is_reported_before_any_part_is_computed(gateway, prefill, decode, relay):
    relay.byte_limit = 0
    source, request = gateway.start_handoff(prefill, decode, PROMPT, relay)
    prefill.run_step()
    run_until(lambda: request.find_report("handoff_ended"), decode, timeout=2)
    gateway.assign_prefill(request, None)
    source.cancel()
    prefill.abort_request(source.response)
    run_until_empty(prefill, decode)
    assert_computed_locally(request.response)


@pytest.mark.parametrize("is_first_load_complete", [False, True])
def test_second_attempt_uses_no_page_of_the_first(gateway, prefill, is_first_load_complete):
    other_prefill = gateway.start_engine("kv_producer")
    decode = gateway.start_engine("kv_consumer")
    source, request = gateway.start_handoff(prefill, decode, PROMPT)
    run_steps(prefill, STEPS_PER_PART)
    run_until(lambda: get_received_share(request) == 0.5, decode)
    if is_first_load_complete:
        run_until_empty(prefill)
    gateway.assign_prefill(request, gateway.dispatch_prefill(other_prefill, PROMPT, attempt=2))
    source.cancel()
    prefill.abort_request(source.response)
    run_for(0.1, prefill, decode)
    assert request.response.token_ids == []
    run_until_empty(prefill, other_prefill, decode)
    assert_transferred(request.response)
    assert request.response.has_expected_tokens()


def test_local_prefill_uses_no_page_of_a_load_that_completed_meanwhile(gateway, prefill, decode):
    _, request = gateway.start_handoff(prefill, decode, PROMPT)
    run_until(lambda: request.find_report("loading") is not None, decode)
    run_until_empty(prefill)
    gateway.assign_prefill(request, None)
    run_until_empty(decode)
    assert_computed_locally(request.response)


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_urgent_request_runs_between_two_chunks(gateway, is_asynchronous):
    prefill = gateway.start_engine("kv_producer", is_asynchronous=is_asynchronous, block_count=100)
    running = gateway.dispatch_prefill(prefill, PROMPT)
    queued = gateway.dispatch_prefill(prefill, create_prompt(600, seed=2))
    prefill.run_step()
    urgent = gateway.dispatch_prefill(prefill, create_prompt(200, seed=3), is_urgent=True)
    run_steps(prefill, 2)
    requests = running, queued, urgent
    assert [request.response.computed_token_count for request in requests] == [128, 0, 200]
    run_until(lambda: all(request.response.is_finished for request in requests), prefill)


def test_urgent_request_without_blocks_does_not_block_the_running_one(gateway):
    prefill = gateway.start_engine("kv_producer", block_count=34)
    running = gateway.dispatch_prefill(prefill, PROMPT)
    prefill.run_step()
    urgent = gateway.dispatch_prefill(prefill, create_prompt(1000, seed=3), is_urgent=True)
    run_until(lambda: running.response.is_finished, prefill, timeout=1)
    running.cancel()
    run_until(lambda: urgent.response.is_finished, prefill)


def test_published_pages_survive_a_preemption(gateway):
    prefill = gateway.start_engine("kv_producer", arguments={"enable_prefix_caching": False})
    decode = gateway.start_engine("kv_consumer")
    source = gateway.dispatch_prefill(prefill, PROMPT)
    run_steps(prefill, STEPS_PER_PART + 1)
    prefill.preempt_running_requests()
    assert prefill.count_used_blocks() == PART_PAGE_COUNT
    other = gateway.dispatch_prefill(prefill, create_prompt(300, seed=2), is_urgent=True)
    run_until(lambda: source.response.is_finished and other.response.is_finished, prefill)
    other.cancel()
    request = gateway.dispatch_decode(decode, PROMPT)
    gateway.assign_prefill(request, source)
    run_until_empty(prefill, decode)
    assert_transferred(request.response)


@pytest.mark.parametrize("cached_page_count", [3, PART_PAGE_COUNT, 20])
def test_prefix_hit_on_decode_skips_parts(gateway, cached_page_count):
    prefill = gateway.start_engine("kv_producer", has_device=True)
    decode = gateway.start_engine("kv_consumer", has_device=True)
    run_decode(decode, PROMPT[: cached_page_count * 32 + 1], None)
    _, request = gateway.start_handoff(prefill, decode, PROMPT)
    assert request.find_report("arrived").cached_tokens == cached_page_count * 32
    run_until_empty(prefill, decode)
    assert_transferred(request.response)
    assert decode.sum_samples("loaded_bytes") == (32 - cached_page_count) * PAGE_BYTES


def test_prompt_passes_through_smaller_staging_memory_on_prefill(gateway):
    prefill = gateway.start_engine("kv_producer", staging_page_count=PART_PAGE_COUNT)
    decode = gateway.start_engine("kv_consumer", has_device=True)
    _, request = gateway.start_handoff(prefill, decode, PROMPT)
    run_until_empty(prefill, decode)
    assert_transferred(request.response)


def test_state_of_another_prompt_is_not_loaded(gateway, prefill, decode):
    source = gateway.dispatch_prefill(prefill, PROMPT)
    request = gateway.dispatch_decode(decode, [*PROMPT[:-1], PROMPT[-1] ^ 1])
    gateway.assign_prefill(request, source)
    run_until(lambda: request.response.is_finished, prefill, decode)
    assert_computed_locally(request.response)
    assert decode.sum_samples("events", "fallback", "content_mismatch") == 1


def test_refused_prefill_is_not_computed(gateway, prefill):
    accepted = gateway.dispatch_prefill(prefill, PROMPT)
    refused = gateway.dispatch_prefill(prefill, create_prompt(600, seed=1), max_wait_us=0)
    assert refused.find_report("refused") is not None
    run_until(lambda: accepted.response.is_finished and refused.response.is_finished, prefill)
    assert refused.response.request.status == RequestStatus.FINISHED_ERROR
    assert refused.response.computed_token_count == 0


def test_decode_refuses_pages_that_a_running_response_will_need(gateway, prefill):
    decode = gateway.start_engine("kv_consumer", block_count=34)
    _, running = gateway.start_handoff(prefill, decode, SHORT_PROMPT, max_tokens=900)
    run_until(lambda: running.response.token_ids, prefill, decode)
    refused = gateway.dispatch_decode(decode, create_prompt(100, seed=2))
    assert refused.find_report("refused") is not None
    accepted = gateway.dispatch_decode(decode, create_prompt(20, seed=2))
    assert accepted.find_report("arrived") is not None
    for request in (running, refused, accepted):
        decode.abort_request(request.response)
    run_until_empty(prefill, decode)
    decode.control.send_message()
    assert decode.control.load.free_tokens == 33 * 32


@pytest.mark.parametrize("closes_api_connection", [False, True])
def test_requests_of_a_lost_gateway_end_and_free_their_pages(
    gateway, prefill, decode, closes_api_connection
):
    source, request = gateway.start_handoff(prefill, decode, PROMPT)
    run_steps(prefill, STEPS_PER_PART)
    run_until(lambda: get_received_share(request) == 0.5, decode)
    decode.control.close()
    prefill.control.close()
    if closes_api_connection:
        decode.abort_request(request.response)
    run_for(0.1, decode)
    run_until_empty(prefill, decode, timeout=3)
    assert source.response.request.status == RequestStatus.FINISHED_ERROR
    if closes_api_connection:
        assert request.response.request.status == RequestStatus.FINISHED_ABORTED
    else:
        assert_computed_locally(request.response)


def test_request_that_cannot_use_cached_state_is_computed_at_once(gateway, prefill, decode):
    _, request = gateway.start_handoff(prefill, decode, PROMPT, skip_reading_prefix_cache=True)
    run_until(lambda: request.response.is_finished, decode)
    assert_computed_locally(request.response)
    assert request.find_report("handoff_ended").is_local


def test_hung_device_during_empty_steps_is_a_stall_within_2_seconds(gateway):
    prefill = gateway.start_engine("kv_producer", has_device=True)
    decode = gateway.start_engine("kv_consumer", has_device=True)
    decode.device.pause()
    _, request = gateway.start_handoff(prefill, decode, SHORT_PROMPT)
    run_until(lambda: decode.control.load.is_stalled, prefill, decode, timeout=2)
    decode.device.resume()
    run_until_empty(prefill, decode)
    run_until(lambda: not decode.control.load.is_stalled, timeout=1)
    assert_transferred(request.response)


def test_hung_device_on_prefill_ends_the_load_within_2_seconds(gateway):
    prefill = gateway.start_engine("kv_producer", has_device=True)
    decode = gateway.start_engine("kv_consumer", has_device=True)
    prefill.device.pause()
    _, request = gateway.start_handoff(prefill, decode, SHORT_PROMPT)
    run_until(lambda: request.find_report("handoff_ended"), prefill, decode, timeout=2)


def test_paused_prefill_scheduler_is_a_stall_until_it_resumes(gateway, prefill, decode):
    def is_stalled():
        [(hooks, _)] = prefill.ranks
        return hooks.kv_connector._get_worker()._prefill._sender.get_source().is_stalled()

    prefill.scheduler.set_pause_state(PauseState.PAUSED_ALL)
    gateway.start_handoff(prefill, decode, PROMPT)
    run_until(is_stalled, prefill, timeout=5)
    prefill.scheduler.set_pause_state(PauseState.UNPAUSED)
    run_until(lambda: not is_stalled(), prefill, timeout=5)


def test_hung_decode_engine_is_reported_within_2_seconds(gateway):
    decode = gateway.start_engine("kv_consumer")
    decode.submit_request(PROMPT, 1)
    decode.run_step()
    run_until(lambda: decode.control.load.is_stalled, timeout=2)
    run_until(lambda: not decode.control.load.is_stalled, decode, timeout=1)


@pytest.mark.parametrize("role", ["kv_producer", "kv_consumer"])
def test_engine_that_shuts_down_reports_its_drain(gateway, role):
    engine = gateway.start_engine(role)
    engine.submit_request(PROMPT, 1)
    engine.run_step()
    engine.control.send_message()
    assert not engine.control.load.is_draining
    engine.shutdown_state = "shutting down"
    run_until(lambda: engine.control.load.is_draining, engine, timeout=1)


@pytest.mark.parametrize("role", ["kv_producer", "kv_consumer"])
def test_engine_reports_a_pause_while_it_takes_no_new_requests(gateway, role):
    engine = gateway.start_engine(role)
    for end_state in (PauseState.UNPAUSED, PauseState.PAUSED_ALL):
        engine.scheduler.set_pause_state(PauseState.PAUSED_NEW)
        run_until(lambda: engine.control.load.is_paused)
        engine.scheduler.set_pause_state(end_state)
        run_until(lambda: not engine.control.load.is_paused)


@pytest.mark.parametrize("role", ["kv_producer", "kv_consumer"])
def test_idle_engine_reports_its_drain_without_a_step(gateway, role):
    engine = gateway.start_engine(role)
    run_until(engine.is_idle, engine)
    engine.shutdown_state = "shutting down"
    assert engine.is_idle()  # vLLM's engine core asks this once more, and then leaves its loop.
    run_until(lambda: engine.control.load.is_draining)


@pytest.mark.parametrize(
    "layers",
    [[AttentionLayer()] * 3, [AttentionLayer(1), AttentionLayer(1, 64), RecurrentLayer()]],
    ids=["one group", "replicas and three groups"],
)
@pytest.mark.parametrize(("is_asynchronous", "staging_page_count"), [(False, None), (True, 64)])
def test_random_rescues_aborts_and_preemptions(
    gateway, is_asynchronous, staging_page_count, layers
):
    generator = random.Random(1)
    options = {
        "arguments": {"tensor_parallel_size": 2},
        "block_count": 128,
        "is_asynchronous": is_asynchronous,
        "staging_page_count": staging_page_count,
        "layers": layers,
    }
    prefills = [gateway.start_engine("kv_producer", **options) for _ in range(2)]
    decode = gateway.start_engine("kv_consumer", **options)

    def close_request(request):
        request.cancel()
        request.engine.abort_request(request.response)

    handoffs, responses = [], []
    while len(responses) < 80:
        if len(handoffs) < 4:
            prompt = create_prompt(generator.randrange(700), seed=generator.randrange(3))
            prompt += create_prompt(generator.randrange(1, 300), seed=generator.random())
            handoffs.append(gateway.start_handoff(generator.choice(prefills), decode, prompt))
        for engine in (*prefills, decode):
            engine.run_step()
            if generator.random() < 0.03:
                engine.preempt_running_requests()
        source, request = handoffs.pop(generator.randrange(len(handoffs)))
        # The engine fails a refused request that is still open after ABORT_DELAY.
        if request.response.is_finished and not request.find_report("refused"):
            responses.append(request.response)
        if (
            request.response.is_finished
            or request.find_report("refused")
            or generator.random() < 0.05
        ):
            close_request(source)
            close_request(request)
            continue
        if generator.random() < 0.5:
            close_request(source)
            prompt = request.response.request.prompt_token_ids
            source = gateway.dispatch_prefill(
                generator.choice(prefills), prompt, attempt=source.attempt + 1
            )
            gateway.assign_prefill(request, generator.choice([source, None]))
        handoffs.append((source, request))
    for source, request in handoffs:
        close_request(source)
        close_request(request)
    run_until_empty(*prefills, decode, timeout=10)
    assert all(response.has_expected_tokens() for response in responses)
    assert decode.sum_samples("requests", "transfer") >= 20
    assert decode.sum_samples("events", "second_attempt", "") > 0
    assert decode.sum_samples("events", "abandon", "checksum_mismatch") == 0


@pytest.mark.parametrize("role", ["kv_producer", "kv_consumer"])
@pytest.mark.parametrize("uses_rust_frontend", [False, True, None])
def test_hello_says_whether_the_api_server_has_the_plugin(
    gateway, monkeypatch, role, uses_rust_frontend
):
    variables = vllm.envs.environment_variables
    monkeypatch.setitem(variables, "VLLM_USE_RUST_FRONTEND", lambda: uses_rust_frontend)
    hello = gateway.start_engine(role).control.hello
    assert hello.fails_aborted_requests == (uses_rust_frontend is False)
