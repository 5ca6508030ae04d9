"""The engine core computes replayed tokens like a prompt, and returns only the further ones."""

import importlib
from types import SimpleNamespace
from unittest import mock

import pytest
import vllm
from vllm.v1.request import RequestStatus

from handoffs import create_prompt, run_until, run_until_empty
from kvhandoff.vllm import _replay_scheduler
from synthetic_engine import VOCABULARY_SIZE, compute_sequence
from synthetic_layers import AttentionLayer, RecurrentLayer

PROMPT = create_prompt(200)
MAX_TOKENS = 304
# They take three steps.
REPLAYED_COUNT = 300
OUTPUT = compute_sequence(tuple(PROMPT), None, len(PROMPT) + MAX_TOKENS)[0][len(PROMPT) :]
REPLAY = {"replayed_token_ids": OUTPUT[:REPLAYED_COUNT]}
# The last token is never computed.
COMPUTED_OUTPUT_COUNT = MAX_TOKENS - 1
NGRAM_SPECULATION = {"method": "ngram", "num_speculative_tokens": 2}


def start_local_replay(gateway, engine, parameters=REPLAY, max_tokens=MAX_TOKENS, **options):
    request = gateway.dispatch_decode(engine, PROMPT, max_tokens, parameters=parameters, **options)
    gateway.assign_prefill(request, None)
    return request


def finish_replay(request, *engines):
    run_until(lambda: request.response.is_finished, request.engine, *engines)
    assert request.response.token_ids == OUTPUT[REPLAYED_COUNT:]
    run_until_empty(request.engine, *engines)


@pytest.mark.parametrize("is_asynchronous", [False, True])
@pytest.mark.parametrize("first_layer", [AttentionLayer(), RecurrentLayer()], ids=repr)
def test_prompt_comes_from_a_handoff(gateway, is_asynchronous, first_layer):
    options = {"is_asynchronous": is_asynchronous, "block_count": 128}
    options["layers"] = (first_layer, AttentionLayer(), AttentionLayer())
    prefill = gateway.start_engine("kv_producer", **options)
    decode = gateway.start_engine("kv_consumer", **options)
    _, request = gateway.start_handoff(
        prefill, decode, PROMPT, max_tokens=MAX_TOKENS, parameters=REPLAY
    )
    finish_replay(request, prefill)

    assert request.response.parameters == {"kv_path": "transfer"}
    assert request.response.computed_token_count - COMPUTED_OUTPUT_COUNT in (0, 1)


def test_first_token_is_the_first_new_one(gateway):
    engine = gateway.start_engine("kv_consumer")
    request = start_local_replay(gateway, engine)
    run_until(lambda: request.response.computed_token_count > len(PROMPT), engine)
    engine.abort_request(request.response)
    run_until_empty(engine)
    assert engine.sum_samples("requests", "local_prefill") == 0

    request = start_local_replay(gateway, engine)
    finish_replay(request)
    run_until(lambda: request.find_report("first_token"))


def test_prefix_hit_may_exceed_the_prompt(gateway):
    prefill, decode = gateway.start_engine("kv_producer"), gateway.start_engine("kv_consumer")
    finish_replay(first := start_local_replay(gateway, decode))
    assert first.response.computed_token_count == len(PROMPT) + COMPUTED_OUTPUT_COUNT

    second = gateway.dispatch_decode(decode, PROMPT, MAX_TOKENS, parameters=REPLAY)
    decode.run_step()
    gateway.assign_prefill(second, gateway.dispatch_prefill(prefill, PROMPT))
    run_until(lambda: second.response.is_finished, prefill, decode)
    assert second.response.token_ids == OUTPUT[REPLAYED_COUNT:]
    assert second.response.computed_token_count < 50


def test_preemption_keeps_the_replayed_tokens(gateway):
    engine = gateway.start_engine("kv_consumer")
    request = start_local_replay(gateway, engine)
    run_until(lambda: request.response.computed_token_count > len(PROMPT), engine)
    engine.preempt_running_requests()
    finish_replay(request)


@pytest.mark.parametrize(
    ("token_ids", "options"),
    [
        ([-1], {}),
        ([VOCABULARY_SIZE], {}),
        ([1] * MAX_TOKENS, {}),
        ([1] * 824, {"max_tokens": 1000}),
        ([1], {"prompt_logprobs": 1}),
    ],
)
def test_invalid_replay_fails_only_its_request(gateway, token_ids, options):
    engine = gateway.start_engine("kv_consumer")
    request = start_local_replay(gateway, engine, {"replayed_token_ids": token_ids}, **options)
    run_until(lambda: request.response.is_finished, engine)

    assert request.response.request.status == RequestStatus.FINISHED_ERROR
    assert request.response.request.num_output_tokens == 0
    finish_replay(start_local_replay(gateway, engine))


@pytest.mark.parametrize("speculation", [None, NGRAM_SPECULATION], ids=["plain", "speculation"])
@pytest.mark.parametrize("is_first_runner", [False, True])
def test_seeded_replay_needs_a_stateless_sampler(
    gateway, monkeypatch, speculation, is_first_runner
):
    engine = gateway.start_engine("kv_consumer", arguments={"speculative_config": speculation})
    config_class = type(engine.config)
    monkeypatch.setattr(config_class, "use_v2_model_runner", not is_first_runner, raising=False)
    request = start_local_replay(gateway, engine, seed=1)
    if not is_first_runner and speculation is None:
        return finish_replay(request)
    run_until(lambda: request.response.is_finished, engine)
    assert request.response.request.status == RequestStatus.FINISHED_ERROR
    assert request.response.request.num_output_tokens == 0
    finish_replay(start_local_replay(gateway, engine))


@pytest.mark.parametrize(
    ("method", "budget", "is_first_runner", "is_replayed"),
    [
        ("standard", None, True, True),
        ("synthetic", None, False, False),
        ("standard", 5, True, False),
        ("standard", 5, False, True),
    ],
)
def test_replay_needs_speculation_without_state(
    gateway, monkeypatch, method, budget, is_first_runner, is_replayed
):
    engine = gateway.start_engine(
        "kv_consumer", arguments={"speculative_config": NGRAM_SPECULATION}
    )
    monkeypatch.setattr(engine.config.speculative_config, "rejection_sample_method", method)
    config_class = type(engine.config)
    monkeypatch.setattr(config_class, "use_v2_model_runner", not is_first_runner, raising=False)
    request = start_local_replay(gateway, engine, thinking_token_budget=budget)
    run_until(lambda: request.response.is_finished, engine)
    assert request.response.token_ids == (OUTPUT[REPLAYED_COUNT:] if is_replayed else [])


def test_grammar_gets_each_token_and_may_reject_one(gateway):
    engine = gateway.start_engine("kv_consumer")
    request = start_local_replay(gateway, engine)
    manager = engine.scheduler.structured_output_manager
    with (
        mock.patch.object(type(request.response.request), "use_structured_output", True),
        mock.patch.object(manager, "accept_tokens", side_effect=[True, True, False]) as accept,
    ):
        run_until(lambda: request.response.is_finished, engine)

    assert [call.args[1] for call in accept.call_args_list] == [[each] for each in OUTPUT[:3]]
    assert request.response.request.status == RequestStatus.FINISHED_ERROR
    assert request.response.computed_token_count == 0


def test_request_of_no_gateway_replays_nothing(decode):
    response = decode.submit_request(PROMPT, 4, {"replayed_token_ids": [1, 2]})
    run_until(lambda: response.is_finished, decode)
    assert response.has_expected_tokens()


def test_replay_with_a_malformed_dispatch_fails(decode):
    response = decode.submit_request(PROMPT, MAX_TOKENS, REPLAY | {"kvhandoff": "?"})
    run_until(lambda: response.is_finished, decode)
    assert (response.request.status, response.token_ids) == (RequestStatus.FINISHED_ERROR, [])


@pytest.mark.skipif(vllm.__version_tuple__ >= (0, 36), reason="it has only the second model runner")
@pytest.mark.parametrize("options", [{}, {"prompt_logprobs": 1}])
def test_first_model_runner_gets_the_output_of_the_scheduler_once(gateway, monkeypatch, options):
    batch_class = importlib.import_module("vllm.v1.worker.gpu_input_batch").InputBatch
    monkeypatch.setattr(batch_class, "add_request", lambda _batch, _request: None)
    _replay_scheduler.install_model_runner_hook.__wrapped__()
    engine = gateway.start_engine("kv_consumer")
    response = start_local_replay(gateway, engine, **options).response
    run_until(lambda: response.computed_token_count > 0, engine)
    state = SimpleNamespace(req_id=response.request.request_id, output_token_ids=[])

    for _ in range(2):
        batch_class.add_request(None, state)
        assert state.output_token_ids == ([] if options else OUTPUT[:REPLAYED_COUNT])
