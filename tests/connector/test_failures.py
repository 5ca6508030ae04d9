"""Aborts, lost peers and hung engines."""

import inspect
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from vllm.v1.worker.gpu.model_runner import GPUModelRunner

import kvhandoff
from handoffs import (
    OUTPUT_TOKEN_COUNT,
    assert_computed_locally,
    create_prompt,
    run_decode,
    run_for,
    run_prefill,
    run_until,
    run_until_empty,
)
from synthetic_engine import PAGE_BYTES, Engine
from synthetic_layers import HEAD_COUNT

PROMPT = create_prompt(500)


@pytest.mark.parametrize("step_count", [0, 2, 4])
def test_abort_on_prefill(start_engine, step_count):
    """After four steps the offer exists, but the scheduler has not seen the step's output yet."""
    prefill = start_engine("kv_producer", is_asynchronous=True, staging_page_count=16)
    response = prefill.submit_request(PROMPT, 1, {"do_remote_decode": True})
    for _ in range(step_count):
        prefill.run_step()
    prefill.abort_request(response)
    run_until_empty(prefill)
    assert response.parameters is None
    # It needs all the staging pages.
    assert run_prefill(prefill, create_prompt(500, seed=1))["kvhandoff"]


def test_abort_on_decode_before_the_load_releases_the_offer(prefill, decode):
    response = decode.submit_request(PROMPT, OUTPUT_TOKEN_COUNT, run_prefill(prefill, PROMPT))
    assert prefill.count_used_blocks() == 16
    decode.abort_request(response)
    run_until_empty(prefill, decode)


def test_abort_on_decode_during_the_load(prefill, decode, relay):
    relay.byte_limit = 4 * PAGE_BYTES
    parameters = relay.redirect_ticket(run_prefill(prefill, PROMPT))
    response = decode.submit_request(PROMPT, OUTPUT_TOKEN_COUNT, parameters)
    run_until(lambda: relay.forwarded_bytes >= relay.byte_limit, decode)
    decode.abort_request(response)
    run_until_empty(decode)

    # The rest of the transfer arrives while another request uses the same pages.
    other = decode.submit_request(create_prompt(1000, seed=1), 20)
    run_until(lambda: other.token_ids, decode)
    relay.byte_limit = float("inf")
    run_until_empty(prefill, decode)
    assert other.has_expected_tokens()
    assert decode.sum_samples("events", "abandon", "cancelled") == HEAD_COUNT


def test_request_that_cannot_use_cached_state_releases_the_offer(prefill, decode):
    parameters = run_prefill(prefill, PROMPT)
    assert_computed_locally(run_decode(decode, PROMPT, parameters, skip_reading_prefix_cache=True))
    run_until_empty(prefill, decode)


def test_unused_ticket_is_freed_within_3_seconds(prefill, decode):
    start_time = time.monotonic()
    parameters = run_prefill(prefill, PROMPT)
    run_until(lambda: prefill.count_used_blocks() != 16, prefill, timeout=3)
    assert time.monotonic() - start_time > 2
    assert prefill.count_used_blocks() == 0
    run_until_empty(prefill)

    # Its pages have other contents by the time that it arrives.
    run_decode(prefill, create_prompt(1000, seed=1), None)
    assert_computed_locally(run_decode(decode, PROMPT, parameters))
    assert decode.sum_samples("events", "fallback", "offer_unavailable") == 1


@pytest.mark.parametrize("is_loading", [False, True])
def test_blocks_are_free_within_3_seconds_of_a_silent_decode_instance(
    start_engine, prefill, relay, is_loading
):
    # The decode engine runs no step, so the default `progress_timeout` would also free the blocks.
    decode = start_engine("kv_consumer", {"progress_timeout": 60}, block_count=34)
    if is_loading:
        relay.byte_limit = 4 * PAGE_BYTES
    else:
        blocker = decode.submit_request(create_prompt(700, seed=1), 320)
        run_until(lambda: blocker.token_ids, decode)
    decode.submit_request(PROMPT, 1, relay.redirect_ticket(run_prefill(prefill, PROMPT)))
    decode.run_step()
    run_until(lambda: relay.forwarded_bytes > 0, prefill)
    run_for(0.2, prefill)
    assert prefill.count_used_blocks() == 16
    relay.byte_limit = 0
    run_until_empty(prefill, timeout=3)


def test_prefill_instance_that_has_exited(prefill, decode):
    parameters = run_prefill(prefill, PROMPT)
    prefill.close()
    assert_computed_locally(run_decode(decode, PROMPT, parameters))
    run_until_empty(decode)


def test_one_silent_rank_makes_all_ranks_compute_locally(start_engine, relay):
    prefill = start_engine("kv_producer", arguments={"tensor_parallel_size": 2})
    decode = start_engine("kv_consumer", arguments={"tensor_parallel_size": 2})
    relay.byte_limit = 4 * PAGE_BYTES
    parameters = relay.redirect_ticket(run_prefill(prefill, PROMPT), rank=1)
    response = decode.submit_request(PROMPT, OUTPUT_TOKEN_COUNT, parameters)
    run_until(lambda: response.computed_token_count, decode, timeout=2)
    relay.byte_limit = float("inf")
    run_until_empty(prefill, decode, timeout=3)
    assert_computed_locally(response)
    assert response.has_expected_tokens()


@pytest.fixture
def watched_prefill(start_engine, resources):
    """Returns an engine, and the statuses of its pod since it first was healthy."""
    tracker = resources.enter_context(kvhandoff.Tracker())
    statuses = []
    resources.enter_context(kvhandoff.FleetWatcher([tracker.address], on_pod=statuses.append))
    engine = start_engine("kv_producer", {"trackers": [tracker.address]})
    run_until(lambda: statuses and statuses[-1].verdict == "healthy")
    statuses.clear()
    return engine, statuses


def has_stalled(statuses):
    return any(rank.is_stalled for status in statuses for rank in status.ranks)


def test_hung_engine_core_shows_within_2_seconds(watched_prefill):
    engine, statuses = watched_prefill
    engine.submit_request(PROMPT, 1, {"do_remote_decode": True})
    engine.run_step()
    run_until(lambda: has_stalled(statuses), timeout=2)
    engine.run_step()
    run_until(lambda: not has_stalled(statuses[-1:]), timeout=1)


@pytest.fixture
def resume_event(monkeypatch):
    """Gives each new engine a model runner, which hangs after `prepare` until the event is set."""
    event = threading.Event()

    def execute_model(_engine, _scheduler_output, prepare=lambda: None):
        prepare()
        event.wait()

    monkeypatch.setattr(Engine, "execute_model", execute_model, raising=False)
    return event


@pytest.mark.parametrize("handles_preemptions", [False, True])
def test_worker_that_hangs_while_it_prepares_a_step_shows_a_stall(
    resume_event, watched_prefill, handles_preemptions
):
    """Only vLLM's first model runner calls the connector before it prepares the inputs."""
    engine, statuses = watched_prefill
    engine.submit_request(PROMPT, 1, {"do_remote_decode": True})
    output = engine.scheduler.schedule()
    [(hooks, _)] = engine.ranks

    def prepare():
        if handles_preemptions:
            hooks.kv_connector.handle_preemptions(output.kv_connector_metadata)

    with ThreadPoolExecutor(1) as executor:
        step = executor.submit(engine.execute_model, output, prepare)
        try:
            run_until(lambda: has_stalled(statuses), timeout=3)
        finally:
            resume_event.set()
    step.result()


def test_model_runner_of_vllm_is_a_caller_of_the_cache_registration():
    """The connector finds the runner on that call stack. The tests above replace the runner."""
    assert "get_kv_connector(" in inspect.getsource(GPUModelRunner.initialize_kv_cache)
    assert list(inspect.signature(GPUModelRunner.execute_model).parameters)[1] == "scheduler_output"


def test_dummy_step_is_no_pending_work(resume_event, watched_prefill):
    engine, statuses = watched_prefill
    resume_event.set()
    engine.execute_model(SimpleNamespace(num_scheduled_tokens={"": 1}, kv_connector_metadata=None))
    time.sleep(2)
    assert not has_stalled(statuses)


def test_long_step_and_idle_time_are_no_stall(watched_prefill):
    engine, statuses = watched_prefill
    engine.layer_seconds = 0.8
    run_prefill(engine, PROMPT[:100])
    engine.run_step()
    time.sleep(2)
    assert not has_stalled(statuses)


@pytest.mark.parametrize(("is_asynchronous", "staging_page_count"), [(False, None), (True, 24)])
def test_random_load_with_aborts_and_preemptions(start_engine, is_asynchronous, staging_page_count):
    generator = random.Random(1)
    arguments = {"tensor_parallel_size": 2, "max_model_len": 512}
    options = {"is_asynchronous": is_asynchronous, "staging_page_count": staging_page_count}
    prefill = start_engine("kv_producer", arguments=arguments, block_count=40, **options)
    decode = start_engine("kv_consumer", arguments=arguments, block_count=20, **options)
    prefills, decodes, completed = [], [], []
    while len(completed) < 60:
        if len(prefills) + len(decodes) < 6:
            prefix = create_prompt(generator.randrange(150), seed=generator.randrange(3))
            prompt = prefix + create_prompt(generator.randrange(1, 100), seed=generator.random())
            prefills.append(prefill.submit_request(prompt, 1, {"do_remote_decode": True}))
        for engine, responses in ((prefill, prefills), (decode, decodes)):
            engine.run_step()
            if responses and generator.random() < 0.02:
                engine.abort_request(responses.pop(generator.randrange(len(responses))))
            if generator.random() < 0.01:
                engine.preempt_running_requests()
        for response in [response for response in prefills if response.is_finished]:
            prefills.remove(response)
            prompt, max_tokens = response.request.prompt_token_ids, generator.randrange(1, 70)
            decodes.append(decode.submit_request(prompt, max_tokens, response.parameters))
        completed += [response for response in decodes if response.is_finished]
        decodes = [response for response in decodes if not response.is_finished]
    run_until_empty(prefill, decode, timeout=10)
    assert all(response.has_expected_tokens() for response in completed)
    assert any(response.request.num_preemptions for response in completed)
    assert decode.sum_samples("requests", "transfer") >= 30
    assert not any(
        name == "events" and "checksum_mismatch" in key for name, key, _ in decode.samples
    )
