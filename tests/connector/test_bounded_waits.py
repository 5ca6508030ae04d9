"""No request waits, and no block is held, for an event that cannot come."""

import pytest
import torch
from vllm.model_executor.layers.attention import Attention

from handoffs import (
    OUTPUT_TOKEN_COUNT,
    assert_computed_locally,
    assert_transferred,
    create_prompt,
    run_decode,
    run_prefill,
    run_until,
    run_until_empty,
)
from kvhandoff.vllm._prefill_worker import PrefillWorker
from synthetic_engine import LAYER_NAMES, Engine, copy_by_pickle, create_config

# Each needs 19 pages, so a cache of `BLOCK_COUNT` pages holds one.
PROMPTS = [create_prompt(600, seed) for seed in range(2)]
BLOCK_COUNT = 34
NGRAM_SPECULATION = {"method": "ngram", "num_speculative_tokens": 3}


def test_caches_that_are_full_of_offers_for_each_other(start_engine):
    engines = [start_engine("kv_both", block_count=BLOCK_COUNT) for _ in PROMPTS]
    tickets = [run_prefill(*pair) for pair in zip(engines, PROMPTS, strict=True)]
    responses = [
        engine.submit_request(prompt, OUTPUT_TOKEN_COUNT, ticket)
        for engine, prompt, ticket in zip(engines[::-1], PROMPTS, tickets, strict=True)
    ]
    run_until(lambda: all(response.is_finished for response in responses), *engines)
    assert all(response.has_expected_tokens() for response in responses)
    run_until_empty(*engines)


def test_caches_that_are_full_of_loads_from_each_other(gateway):
    engines = [gateway.start_engine("kv_both", block_count=BLOCK_COUNT) for _ in PROMPTS]
    decodes = []
    for engine, prompt in zip(engines, PROMPTS, strict=True):
        decode_agent = gateway.connect_decode_agent(engine)
        decodes.append(gateway.dispatch_decode(decode_agent, prompt))
    # Each prompt reaches its prefill instance after that instance has started its own load.
    dispatches = [gateway.create_prefill_dispatch(engine) for engine in engines[::-1]]
    for engine, decode, (source, _) in zip(engines, decodes, dispatches, strict=True):
        gateway.assign_prefill(decode, source)
        run_until(engine.count_used_blocks, engine)
    for prompt, (source, parameters) in zip(PROMPTS, dispatches, strict=True):
        source.engine.submit_request(prompt, 1, parameters)
    run_until(lambda: all(decode.response.is_finished for decode in decodes), *engines)
    assert all(decode.response.has_expected_tokens() for decode in decodes)


def test_load_that_leaves_no_block_for_speculation(start_engine, prefill):
    arguments = {"speculative_config": NGRAM_SPECULATION}
    decode = start_engine("kv_consumer", arguments=arguments, block_count=33)
    prompt = create_prompt(1008)
    response = decode.submit_request(prompt, OUTPUT_TOKEN_COUNT, run_prefill(prefill, prompt))
    run_decode(decode, create_prompt(20, seed=1), None)
    run_until(lambda: response.is_finished, decode)
    assert response.has_expected_tokens()
    run_until_empty(prefill, decode)


def start_waiting_request(prefill, decode):
    """Returns a running request, and one with a ticket that waits for the first one's blocks."""
    blocker = decode.submit_request(PROMPTS[0], 400)
    run_until(lambda: blocker.token_ids, decode)
    parameters = run_prefill(prefill, PROMPTS[1])
    response = decode.submit_request(PROMPTS[1], OUTPUT_TOKEN_COUNT, parameters)
    decode.run_step()
    return blocker, response


@pytest.mark.parametrize("rank_count", [1, 2])
def test_hung_decode_engine_core_releases_the_offers(start_engine, rank_count):
    arguments = {"tensor_parallel_size": rank_count}
    prefill = start_engine("kv_producer", arguments=arguments)
    decode = start_engine("kv_consumer", arguments=arguments, block_count=BLOCK_COUNT)
    blocker, response = start_waiting_request(prefill, decode)
    run_until_empty(prefill, timeout=10)
    decode.abort_request(blocker)
    run_until_empty(decode, timeout=10)
    assert_computed_locally(response)


def test_long_decode_step_keeps_the_offers(start_engine, prefill):
    decode = start_engine("kv_consumer", block_count=BLOCK_COUNT)
    blocker, response = start_waiting_request(prefill, decode)
    decode.layer_seconds = 0.7
    decode.run_step()
    decode.layer_seconds = 0
    decode.abort_request(blocker)
    run_until(lambda: response.is_finished, decode)
    assert_transferred(response)


def test_wake_up_keeps_offers_and_waiting_requests(start_engine, prefill):
    decode = start_engine("kv_consumer", block_count=BLOCK_COUNT)
    blocker, response = start_waiting_request(prefill, decode)
    for engine in (prefill, decode):
        handshake = {(0, 0): engine.ranks[0][0].kv_connector.get_handshake_metadata()}
        engine.scheduler.connector.set_xfer_handshake_metadata_pp_aware(copy_by_pickle(handshake))
    decode.abort_request(blocker)
    run_until(lambda: response.is_finished, decode)
    assert_transferred(response)
    run_until_empty(prefill, decode)


def test_each_layer_of_a_media_encoder_is_progress(start_engine, monkeypatch):
    model = torch.nn.Module()
    model._tower_model_names = ["vision"]
    model.vision, model.language = torch.nn.Module(), torch.nn.Module()
    for part in (model.vision, model.language):
        part.layers = torch.nn.ModuleList(torch.nn.Identity() for _ in range(3))
    monkeypatch.setattr(Engine, "get_model", lambda _: model, raising=False)
    start_engine("kv_producer")
    reports = []
    monkeypatch.setattr(PrefillWorker, "finish_layer", lambda worker: reports.append(worker))
    for layer in (*model.vision.layers, *model.language.layers):
        layer(torch.zeros(1))
    assert len(reports) == 3


def test_decode_step_of_unforeseen_length_that_finishes_layers_is_no_stall(decode):
    response = decode.submit_request(create_prompt(10), 8)
    run_until(lambda: len(response.token_ids) >= 3, decode)
    decode.layer_seconds = 0.6
    decode.run_step()
    decode.layer_seconds = 0
    run_until_empty(decode)
    assert decode.sum_samples("events", "engine_stall", "") == 0


@pytest.mark.parametrize(
    ("attention_class", "is_compiled", "expected_count"),
    [(torch.nn.Identity, False, 3), (torch.nn.Identity, True, 0), (Attention, False, 0)],
)
def test_each_layer_that_vllm_does_not_report_is_progress(
    model, monkeypatch, resources, attention_class, is_compiled, expected_count
):
    config, module = create_config(model, "kv_producer"), torch.nn.Module()
    module.do_not_compile = not is_compiled
    module.layers = torch.nn.ModuleList(torch.nn.Identity() for _ in LAYER_NAMES)
    for name, layer in zip(LAYER_NAMES, module.layers, strict=True):
        attention = attention_class.__new__(attention_class)
        torch.nn.Module.__init__(attention)
        layer.attention = config.compilation_config.static_forward_context[f"{name}.other"] = (
            attention
        )
        layer.experts = torch.nn.ModuleList([torch.nn.Identity()])
    monkeypatch.setattr(Engine, "get_model", lambda _: module, raising=False)
    resources.callback(Engine(config).close)
    reports = []
    monkeypatch.setattr(PrefillWorker, "finish_layer", lambda worker: reports.append(worker))
    for layer in module.layers:
        layer.experts[0](layer(torch.zeros(1)))
    assert len(reports) == expected_count
