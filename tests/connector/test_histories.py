"""A prefill instance loads a conversation's history from another instance's prefix cache.

The model checks each byte that it reads, so a request that ends has used only correct state.
"""

import dataclasses

import pytest

from handoffs import (
    assert_transferred,
    create_prompt,
    run_for,
    run_until,
    run_until_empty,
)
from kvhandoff.vllm._prefill_scheduler import SHORT_STEP_FACTOR
from kvhandoff.vllm._scheduler import CPU_STEP_WORK
from scripted_gateway import ONE_HOUR_US, DispatchedRequest, ScriptedGateway
from synthetic_engine import PAGE_BYTES, Engine, create_config
from synthetic_layers import BLOCK_SIZE, AttentionLayer, LatentLayer, RecurrentLayer
from test_content_digest import EngineCore, write_adapter

FIRST_PROMPT = create_prompt(600)
# With the first prompt, it fills 21 pages. The state of its last token was never computed.
ANSWER_TOKEN_COUNT = 72
HISTORY_TOKEN_COUNT = 20 * BLOCK_SIZE
MESSAGE = create_prompt(100, seed=1)
PROMPT_TOKEN_COUNT = len(FIRST_PROMPT) + ANSWER_TOKEN_COUNT + len(MESSAGE)
SUFFIX_TOKEN_COUNT = PROMPT_TOKEN_COUNT - HISTORY_TOKEN_COUNT
SUFFIX_PAGE_COUNT = 5
# Far below the time after which an agent cancels an offer.
RELEASE_TIMEOUT = 5


@dataclasses.dataclass
class Turn:
    prefill: DispatchedRequest
    decode: DispatchedRequest

    def has_loaded_history(self):
        return not self.prefill.find_report("history_ended").HasField("cause")

    def count_computed_tokens(self):
        return self.prefill.response.computed_token_count

    def run_to_end(self, *other_engines):
        engines = self.prefill.engine, self.decode.engine, *other_engines
        run_until(lambda: self.decode.response.is_finished, *engines)
        run_until_empty(*engines, timeout=RELEASE_TIMEOUT)
        assert_transferred(self.decode.response)
        assert self.decode.response.has_expected_tokens()


@pytest.fixture
def prefill(gateway):
    return gateway.start_engine("kv_producer")


@pytest.fixture
def decode(gateway):
    return gateway.start_engine("kv_consumer")


def run_request(engine, prompt, max_tokens=1, **options):
    response = engine.submit_request(prompt, max_tokens, **options)
    run_until(lambda: response.is_finished and engine.is_idle(), engine)
    return response


def run_first_turn(engine, **options):
    """Returns the prompt of the second turn."""
    response = run_request(engine, FIRST_PROMPT, ANSWER_TOKEN_COUNT, **options)
    return FIRST_PROMPT + response.token_ids + MESSAGE


def count_cached_tokens(engine, response):
    return engine.scheduler.kv_cache_manager.get_computed_blocks(response.request)[1]


def dispatch_turn(gateway, prefill, decode, prompt, prefill_options=None, **options):
    return Turn(
        gateway.dispatch_prefill(
            prefill, prompt, options=prefill_options or options, plan_timeout_us=ONE_HOUR_US
        ),
        gateway.dispatch_decode(decode, prompt, **options),
    )


def plan_turn(gateway, turn, source=None, relay=None):
    source = source or turn.decode
    history = gateway.offer_history(source, turn.prefill)
    gateway.plan_prefill(turn.prefill, turn.decode, source, history, relay)
    gateway.assign_prefill(turn.decode, turn.prefill)
    return turn


def start_turn(gateway, prefill, decode, prompt, relay=None, **options):
    return plan_turn(
        gateway, dispatch_turn(gateway, prefill, decode, prompt, **options), None, relay
    )


def start_partial_load(gateway, prefill, decode, relay):
    """Returns a turn whose load has received some pages, and waits for `relay`."""
    relay.byte_limit = 4 * PAGE_BYTES
    turn = start_turn(gateway, prefill, decode, run_first_turn(decode), relay)
    run_until(lambda: relay.forwarded_bytes >= relay.byte_limit, prefill, decode)
    return turn


def cancel_history(request):
    cancellation = {"dispatch_id": request.dispatch_id, "attempt": 1}
    request.engine.control.send_message(history_cancellations=[cancellation])


@pytest.mark.parametrize("is_asynchronous", [False, True])
@pytest.mark.parametrize("has_device", [False, True])
@pytest.mark.parametrize("cached_page_count", [0, 18])
def test_each_instance_gets_only_the_pages_that_it_lacks(
    gateway, has_device, is_asynchronous, cached_page_count
):
    options = {"has_device": has_device, "is_asynchronous": is_asynchronous}
    prefill = gateway.start_engine("kv_producer", **options)
    decode = gateway.start_engine("kv_consumer", **options)
    run_request(prefill, FIRST_PROMPT[: cached_page_count * BLOCK_SIZE + 1])
    turn = start_turn(gateway, prefill, decode, run_first_turn(decode))
    turn.run_to_end()
    assert turn.has_loaded_history()
    assert turn.count_computed_tokens() == SUFFIX_TOKEN_COUNT
    assert turn.decode.find_report("offer_ended").is_delivered
    assert prefill.sum_samples("loaded_bytes") == (20 - cached_page_count) * PAGE_BYTES
    assert decode.sum_samples("loaded_bytes") == SUFFIX_PAGE_COUNT * PAGE_BYTES
    # The loaded pages are in the prefix cache.
    prompt = turn.prefill.response.request.prompt_token_ids
    assert run_request(prefill, prompt).computed_token_count == PROMPT_TOKEN_COUNT % BLOCK_SIZE


def test_handoff_stages_only_the_pages_that_the_decode_instance_lacks(gateway, decode):
    prefill = gateway.start_engine("kv_producer", staging_page_count=SUFFIX_PAGE_COUNT)
    turn = dispatch_turn(gateway, prefill, decode, run_first_turn(decode))
    gateway.plan_prefill(turn.prefill, turn.decode)
    gateway.assign_prefill(turn.decode, turn.prefill)
    turn.run_to_end()
    assert turn.count_computed_tokens() == PROMPT_TOKEN_COUNT


@pytest.mark.parametrize(
    ("layers", "rank_counts", "has_device"),
    [
        ([AttentionLayer(4)] * 3, (2, 2), False),
        ([AttentionLayer(4)] * 3, (1, 4), True),
        ([AttentionLayer(4)] * 3, (4, 2), False),
        ([AttentionLayer(2)] * 3, (4, 1), True),
        ([LatentLayer()] * 3, (4, 2), False),
        ([LatentLayer()] * 3, (2, 1), True),
    ],
)
def test_history_moves_between_any_rank_counts(gateway, layers, rank_counts, has_device):
    prefill, decode = (
        gateway.start_engine(
            role, layers=layers, has_device=has_device, arguments={"tensor_parallel_size": count}
        )
        for role, count in zip(("kv_producer", "kv_consumer"), rank_counts, strict=True)
    )
    run_request(prefill, FIRST_PROMPT[:100])
    turn = start_turn(gateway, prefill, decode, run_first_turn(decode))
    turn.run_to_end()
    assert turn.count_computed_tokens() == SUFFIX_TOKEN_COUNT


@pytest.mark.parametrize("role", ["kv_producer", "kv_consumer"])
def test_third_instance_offers_a_history_and_computes_nothing(gateway, prefill, decode, role):
    holder = gateway.start_engine(role)
    prompt = run_first_turn(holder)
    if role == "kv_producer":
        source = gateway.dispatch_prefill(holder, prompt, is_offer_only=True)
    else:
        source = gateway.dispatch_decode(holder, prompt, is_offer_only=True)
    turn = plan_turn(gateway, dispatch_turn(gateway, prefill, decode, prompt), source)
    turn.run_to_end(holder)
    assert turn.count_computed_tokens() == SUFFIX_TOKEN_COUNT
    assert source.find_report("offer_ended").is_delivered
    assert source.response.is_finished
    assert source.response.computed_token_count == 0


def test_instances_with_both_roles_load_from_each_other_at_once(gateway):
    first, second = gateway.start_engine("kv_both"), gateway.start_engine("kv_both")
    turns = []
    for prefill, decode, salt in [(first, second, "a"), (second, first, "b")]:
        prompt = run_first_turn(decode, cache_salt=salt)
        turns.append((prefill, gateway.connect_decode_agent(decode), prompt, salt))
    turns = [start_turn(gateway, *turn, cache_salt=salt) for *turn, salt in turns]
    run_until_empty(first, second, timeout=RELEASE_TIMEOUT)
    for turn in turns:
        assert_transferred(turn.decode.response)
        assert turn.count_computed_tokens() == SUFFIX_TOKEN_COUNT


def test_pages_of_a_step_in_flight_are_offered_after_the_device_wrote_them(gateway, prefill):
    decode = gateway.start_engine("kv_consumer", has_device=True)
    prompt = run_first_turn(decode)
    decode.device.pause()
    turn = start_turn(gateway, prefill, decode, prompt)
    run_for(0.1, prefill, decode)
    assert turn.count_computed_tokens() == 0
    decode.device.resume()
    turn.run_to_end()
    assert turn.has_loaded_history()


def test_history_loads_while_another_prompt_is_computed(gateway, prefill, decode):
    prompt = run_first_turn(decode)
    other = prefill.submit_request(create_prompt(1000, seed=2), 1)
    prefill.run_step()
    turn = start_turn(gateway, prefill, decode, prompt)
    for _ in range(2):
        prefill.run_step()
    assert turn.prefill.response.request.num_computed_tokens == HISTORY_TOKEN_COUNT
    assert not other.is_finished
    turn.run_to_end()
    assert turn.count_computed_tokens() == SUFFIX_TOKEN_COUNT


def test_long_prompt_has_short_steps_only_while_a_turn_waits_for_its_history(gateway, decode):
    budget = 256
    prefill = gateway.start_engine("kv_producer", arguments={"max_num_batched_tokens": budget})
    prompt = run_first_turn(decode)
    other = prefill.submit_request(create_prompt(1000, seed=2), 1)

    def count_step_tokens():
        old_count = other.request.num_computed_tokens
        prefill.run_step()
        return other.request.num_computed_tokens - old_count

    assert count_step_tokens() == budget
    waiting = gateway.dispatch_prefill(prefill, prompt, plan_timeout_us=ONE_HOUR_US)
    assert count_step_tokens() == SHORT_STEP_FACTOR * CPU_STEP_WORK
    prefill.abort_request(waiting.response)
    count_step_tokens()
    assert count_step_tokens() == budget


@pytest.mark.parametrize("is_asynchronous", [False, True])
@pytest.mark.parametrize("policy", ["fail", "recompute"])
@pytest.mark.parametrize("fault", ["reset", "silence", "cancelled load", "cancelled offer"])
def test_failed_load_leaves_nothing_and_the_history_is_computed(
    gateway, decode, relay, fault, policy, is_asynchronous
):
    options = {"arguments": {"policy": policy}, "is_asynchronous": is_asynchronous}
    prefill = gateway.start_engine("kv_producer", **options)
    run_request(prefill, FIRST_PROMPT[: 2 * BLOCK_SIZE + 1])
    turn = start_partial_load(gateway, prefill, decode, relay)
    assert count_cached_tokens(prefill, turn.prefill.response) == 2 * BLOCK_SIZE
    if fault == "reset":
        relay.close()
    elif fault != "silence":
        cancel_history(turn.prefill if fault == "cancelled load" else turn.decode)
    run_until(lambda: turn.prefill.find_report("history_ended"), prefill, decode)
    cancel_history(turn.decode)
    relay.close()
    turn.run_to_end()
    assert not turn.has_loaded_history()
    assert turn.count_computed_tokens() == PROMPT_TOKEN_COUNT - 2 * BLOCK_SIZE


def test_load_that_completes_before_its_cancellation_arrives_is_not_used(gateway, prefill, decode):
    turn = start_turn(gateway, prefill, decode, run_first_turn(decode))
    run_until(lambda: turn.prefill.response.request.num_computed_tokens > 0, prefill)
    run_until(lambda: turn.decode.find_report("offer_ended"), decode)
    cancel_history(turn.prefill)
    turn.run_to_end()
    assert turn.count_computed_tokens() == PROMPT_TOKEN_COUNT


@pytest.mark.parametrize("has_device", [False, True])
@pytest.mark.parametrize("is_cancelled_first", [False, True])
def test_abort_during_a_load_frees_every_page(gateway, relay, has_device, is_cancelled_first):
    prefill = gateway.start_engine("kv_producer", has_device=has_device)
    decode = gateway.start_engine("kv_consumer", has_device=has_device)
    turn = start_partial_load(gateway, prefill, decode, relay)
    for request in (turn.prefill, turn.decode):
        if is_cancelled_first:
            request.cancel()
            request.engine.run_step()
        request.engine.abort_request(request.response)
    relay.byte_limit = float("inf")
    run_until_empty(prefill, decode, timeout=RELEASE_TIMEOUT)
    assert count_cached_tokens(prefill, turn.prefill.response) == 0


def test_offered_pages_are_not_evicted(gateway, prefill, decode):
    turn = dispatch_turn(gateway, prefill, decode, run_first_turn(decode))
    history = gateway.offer_history(turn.decode, turn.prefill)
    for seed in (2, 3):
        other = decode.submit_request(create_prompt(1000, seed), 1)
        run_until(lambda other=other: other.is_finished, decode)
    gateway.plan_prefill(turn.prefill, turn.decode, turn.decode, history)
    gateway.assign_prefill(turn.decode, turn.prefill)
    turn.run_to_end()
    assert turn.count_computed_tokens() == SUFFIX_TOKEN_COUNT


def test_reported_prefix_hit_is_evicted_last(gateway, prefill, decode):
    prompt = run_first_turn(decode)
    run_request(decode, create_prompt(1000, seed=2))
    turn = dispatch_turn(gateway, prefill, decode, prompt)
    other = decode.submit_request(create_prompt(1000, seed=3), 1)
    run_until(lambda: other.is_finished, decode)
    plan_turn(gateway, turn).run_to_end()
    assert turn.count_computed_tokens() == SUFFIX_TOKEN_COUNT


@pytest.mark.parametrize("cause", ["eviction", "staging"])
def test_source_declines_an_offer_at_once(gateway, prefill, cause):
    decode = gateway.start_engine("kv_consumer", staging_page_count=19 if cause == "staging" else 0)
    turn = dispatch_turn(gateway, prefill, decode, run_first_turn(decode))
    if cause == "eviction":
        assert decode.scheduler.reset_prefix_cache()
    gateway.offer_history(turn.decode, turn.prefill)
    decode.run_step()
    assert not turn.decode.find_report("offer_ended").is_delivered
    assert decode.count_used_blocks() == 0


def test_decode_instance_computes_the_prompt_after_the_eviction_of_its_hit(
    gateway, prefill, decode
):
    turn = dispatch_turn(gateway, prefill, decode, run_first_turn(decode))
    assert decode.scheduler.reset_prefix_cache()
    gateway.plan_prefill(turn.prefill, turn.decode)
    gateway.assign_prefill(turn.decode, turn.prefill)
    run_until(lambda: turn.decode.response.is_finished, decode)
    assert turn.decode.response.parameters == {"kv_path": "local_prefill"}
    assert turn.decode.response.has_expected_tokens()


@pytest.mark.parametrize("cause", ["eviction", "staging", "blocks", "earlier request"])
def test_prefill_instance_declines_a_load_at_once(gateway, decode, cause):
    staging_page_count = 17 if cause == "staging" else 0
    prefill = gateway.start_engine("kv_producer", staging_page_count=staging_page_count)
    run_request(prefill, FIRST_PROMPT[: 2 * BLOCK_SIZE + 1])
    if cause == "earlier request":
        prefill.submit_request(create_prompt(1000, seed=2), 1)
    turn = start_turn(gateway, prefill, decode, run_first_turn(decode))
    pool = prefill.scheduler.kv_cache_manager.block_pool
    held_blocks = pool.get_new_blocks({"blocks": 50, "earlier request": 60}.get(cause, 0))
    if cause == "eviction":
        assert prefill.scheduler.reset_prefix_cache()
    for _ in range(2):
        prefill.run_step()
    assert not turn.has_loaded_history()
    pool.free_blocks(held_blocks)
    turn.run_to_end()
    cached_token_count = 0 if cause == "eviction" else 2 * BLOCK_SIZE
    assert turn.count_computed_tokens() == PROMPT_TOKEN_COUNT - cached_token_count


@pytest.mark.parametrize("cached_page_count", [17, 20])
def test_load_omits_pages_that_were_cached_after_the_plan(
    gateway, prefill, decode, cached_page_count
):
    prompt = run_first_turn(decode)
    turn = dispatch_turn(gateway, prefill, decode, prompt)
    other = prefill.submit_request(prompt[: cached_page_count * BLOCK_SIZE + 1], 1)
    run_until(lambda: other.is_finished, prefill)
    plan_turn(gateway, turn).run_to_end()
    assert turn.count_computed_tokens() == SUFFIX_TOKEN_COUNT
    assert prefill.sum_samples("loaded_bytes") == (20 - cached_page_count) * PAGE_BYTES


def test_history_that_was_cached_after_the_arrival_is_no_failure(gateway, prefill, decode):
    prompt = run_first_turn(decode)
    turn = dispatch_turn(gateway, prefill, decode, prompt)
    other = prefill.submit_request(prompt[: HISTORY_TOKEN_COUNT + 1], 1)
    run_until(lambda: other.is_finished, prefill)
    plan_turn(gateway, turn).run_to_end()
    assert turn.has_loaded_history()


def test_request_that_is_preempted_after_its_load_hits_the_loaded_pages(gateway, prefill, decode):
    turn = start_turn(gateway, prefill, decode, run_first_turn(decode))
    run_until(turn.count_computed_tokens, prefill, decode)
    prefill.preempt_running_requests()
    turn.run_to_end()
    assert turn.count_computed_tokens() == SUFFIX_TOKEN_COUNT


def test_history_of_another_cache_salt_is_not_loaded(gateway, prefill, decode):
    prompt = run_first_turn(decode, cache_salt="a")
    options = {"cache_salt": "a", "prefill_options": {"cache_salt": "b"}}
    turn = start_turn(gateway, prefill, decode, prompt, **options)
    run_until(lambda: turn.prefill.response.is_finished, prefill, decode)
    assert not turn.has_loaded_history()
    assert turn.count_computed_tokens() == PROMPT_TOKEN_COUNT


@pytest.mark.parametrize("is_equal", [False, True])
def test_history_is_loaded_only_with_an_equal_adapter(gateway, tmp_path, is_equal):
    prefill = EngineCore(gateway.start_engine, "kv_producer")
    decode = EngineCore(gateway.start_engine, "kv_consumer")
    prefill.load_adapter(write_adapter(tmp_path / "prefill", 1.0))
    decode.load_adapter(write_adapter(tmp_path / "decode", 1.0 if is_equal else 2.0))
    prompt = run_first_turn(decode.engine, inputs=decode.inputs)
    options = {"inputs": decode.inputs, "prefill_options": {"inputs": prefill.inputs}}
    turn = start_turn(gateway, prefill.engine, decode.engine, prompt, **options)
    run_until(lambda: turn.prefill.response.is_finished, prefill.engine, decode.engine)
    assert turn.count_computed_tokens() == (SUFFIX_TOKEN_COUNT if is_equal else PROMPT_TOKEN_COUNT)


@pytest.mark.parametrize("role", ["kv_producer", "kv_consumer"])
def test_adapter_that_is_replaced_before_the_load_ends_voids_it(gateway, tmp_path, role):
    cores = {
        each: EngineCore(gateway.start_engine, each) for each in ("kv_producer", "kv_consumer")
    }
    for core in cores.values():
        core.load_adapter(write_adapter(tmp_path / "adapter", 1.0))
    prefill, decode = (core.engine for core in cores.values())
    inputs = cores[role].inputs
    turn = start_turn(
        gateway, prefill, decode, run_first_turn(decode, inputs=inputs), inputs=inputs
    )
    cores[role].engine.run_step()
    cores[role].load_adapter(write_adapter(tmp_path / "adapter", 2.0))
    run_until(lambda: turn.prefill.response.is_finished, prefill, decode)
    assert turn.count_computed_tokens() == PROMPT_TOKEN_COUNT


@pytest.mark.parametrize("steps_before_plan", [0, 1])
def test_request_that_skips_the_prefix_cache_loads_no_history(
    gateway, prefill, decode, steps_before_plan
):
    prompt = run_first_turn(decode)
    turn = dispatch_turn(gateway, prefill, decode, prompt, prefill_options={"prompt_logprobs": 1})
    for _ in range(steps_before_plan):
        prefill.run_step()
    plan_turn(gateway, turn)
    run_until(lambda: turn.prefill.response.is_finished, prefill)
    assert not turn.has_loaded_history()
    assert turn.count_computed_tokens() == PROMPT_TOKEN_COUNT
    run_until_empty(prefill)


def test_prefill_instance_frees_no_block_that_a_step_in_flight_writes(gateway):
    prefill = gateway.start_engine("kv_producer", is_asynchronous=True)
    response = prefill.submit_request(FIRST_PROMPT, 1)
    prefill.run_step()
    prefill.abort_request(response)
    assert prefill.count_used_blocks() == 4
    run_until_empty(prefill)


def test_rejected_proposals_are_no_part_of_a_history(model, resources):
    def start_engine(role, extra_config):
        speculation = {"method": "ngram", "num_speculative_tokens": 3}
        engine = Engine(create_config(model, role, extra_config, speculative_config=speculation))
        # Otherwise vLLM pads a loaded request's first step with proposals.
        engine.scheduler.num_spec_tokens = 0
        resources.callback(engine.close)
        return engine

    gateway = ScriptedGateway(start_engine, resources)
    prefill, decode = gateway.start_engine("kv_producer"), gateway.start_engine("kv_consumer")
    response = decode.submit_request(FIRST_PROMPT, ANSWER_TOKEN_COUNT)
    run_until(lambda: len(response.token_ids) == ANSWER_TOKEN_COUNT - 2, decode)
    # They fill the page, and the last two tokens of the next prompt repeat them.
    proposals = [1, 2, 3]
    response.request.spec_token_ids = proposals
    decode.scheduler.kv_cache_manager.allocate_slots(response.request, 1 + len(proposals))
    decode.abort_request(response)
    turn = start_turn(gateway, prefill, decode, FIRST_PROMPT + response.token_ids + proposals)
    turn.run_to_end()
    assert turn.decode.find_report("arrived").cached_tokens == HISTORY_TOKEN_COUNT
    assert turn.has_loaded_history()


@pytest.mark.parametrize("role", ["kv_producer", "kv_consumer"])
@pytest.mark.parametrize(
    "options",
    [
        {"extra_config": {"history_transfer": False}},
        {"arguments": {"enable_prefix_caching": False}},
        {"layers": [AttentionLayer(), *[AttentionLayer(sliding_window=64)] * 2]},
        {"layers": [AttentionLayer(attention_chunk_size=64)] * 3},
        {"layers": [AttentionLayer(2), RecurrentLayer(), RecurrentLayer()]},
    ],
)
def test_unsupported_instance_announces_no_histories(gateway, role, options):
    hello = gateway.start_engine(role, **options).control.hello
    assert not hello.can_offer_history
    assert not hello.can_load_history
