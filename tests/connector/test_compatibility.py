"""State of another model, layout or prompt is never loaded, and bad input harms no engine."""

import dataclasses

import pytest
import torch

from agent_protocol import edit_dispatch
from handoffs import (
    assert_computed_locally,
    assert_transferred,
    create_prompt,
    run_decode,
    run_prefill,
    run_until,
    run_until_empty,
)
from kvhandoff.vllm._pages import view_pages
from synthetic_engine import (
    create_cache_config,
    create_config,
    create_worker_connector,
    write_model,
)
from synthetic_layers import AttentionLayer

PROMPT = create_prompt(200)
INTERLEAVED_HEADS = {"layout": "LBNHC", "layers": [AttentionLayer(4)] * 3}
WINDOW_LAYERS = [AttentionLayer(), *[AttentionLayer(sliding_window=64)] * 2]


@pytest.mark.parametrize(
    "model_options",
    [{"weights": b"fine-tuned"}, {"rope_theta": 5e5}, {"dtype": "float16"}],
    ids=str,
)
def test_other_model(start_engine, prefill, tmp_path, model_options):
    decode = start_engine("kv_consumer", model=write_model(tmp_path / "model", **model_options))
    assert_computed_locally(run_decode(decode, PROMPT, run_prefill(prefill, PROMPT)))
    assert decode.sum_samples("events", "fallback", "fingerprint_mismatch") == 1
    run_until_empty(prefill, decode)


def test_same_model_at_another_path(start_engine, prefill, tmp_path):
    decode = start_engine("kv_consumer", model=write_model(tmp_path / "copy"))
    assert_transferred(run_decode(decode, PROMPT, run_prefill(prefill, PROMPT)))


@pytest.mark.parametrize(
    ("prefill_options", "decode_options"),
    [
        ({}, {"layout": "LBNHC"}),
        (INTERLEAVED_HEADS, INTERLEAVED_HEADS | {"arguments": {"tensor_parallel_size": 2}}),
        (INTERLEAVED_HEADS | {"arguments": {"tensor_parallel_size": 2}}, INTERLEAVED_HEADS),
        (
            {"layers": WINDOW_LAYERS},
            {"layers": WINDOW_LAYERS, "arguments": {"disable_hybrid_kv_cache_manager": True}},
        ),
    ],
    ids=str,
)
def test_other_layout(start_engine, prefill_options, decode_options):
    prefill = start_engine("kv_producer", **prefill_options)
    decode = start_engine("kv_consumer", **decode_options)
    assert_computed_locally(run_decode(decode, PROMPT, run_prefill(prefill, PROMPT)))
    assert decode.sum_samples("events", "fallback", "fingerprint_mismatch") == 1
    run_until_empty(prefill, decode)


@pytest.mark.parametrize(
    ("prompt", "cache_salt"),
    [
        ([*PROMPT[:-1], PROMPT[-1] + 1], None),
        (PROMPT[:-1], None),
        (PROMPT * 2, None),
        (PROMPT, "a"),
    ],
    ids=["last token", "shorter", "more pages", "cache salt"],
)
def test_ticket_of_another_prompt(prefill, decode, prompt, cache_salt):
    parameters = run_prefill(prefill, PROMPT)
    assert_computed_locally(run_decode(decode, prompt, parameters, cache_salt=cache_salt))
    assert decode.sum_samples("events", "fallback", "content_mismatch") == 1
    run_until_empty(prefill, decode)


def test_tickets_in_the_wrong_rank_order(start_engine):
    prefill = start_engine("kv_producer", arguments={"tensor_parallel_size": 2})
    decode = start_engine("kv_consumer", arguments={"tensor_parallel_size": 2})
    parameters = run_prefill(prefill, PROMPT)
    with edit_dispatch(parameters) as dispatch:
        dispatch.sources.endpoints.reverse()
    assert_computed_locally(run_decode(decode, PROMPT, parameters))
    run_until_empty(prefill, decode)


def test_invalid_parameters_are_served_locally(start_engine):
    engine = start_engine("kv_both")
    for seed, parameters in enumerate(
        [
            {"do_remote_prefill": True},
            {"do_remote_prefill": True, "remote_block_ids": [1], "remote_engine_id": "other"},
            {"do_remote_prefill": True, "kvhandoff": "text"},
            {"do_remote_prefill": True, "kvhandoff": [{}]},
            {"do_remote_prefill": True, "kvhandoff": "{}"},
            {"do_remote_prefill": True, "kvhandoff": "MgA"},
            {"do_remote_prefill": True, "kvhandoff": "\ud800"},
            {"do_remote_prefill": True, "request_id": "\ud800"},
            {"do_remote_prefill": [], "attempt": -1},
            {"do_remote_decode": True},  # With max_tokens above 1.
        ]
    ):
        response = run_decode(engine, create_prompt(40, seed), parameters)
        assert response.computed_token_count == response.request.num_tokens - 1
        run_until_empty(engine)


@pytest.mark.parametrize("request_id", ["é" * 999, '\0\n"'], ids=["long", "control characters"])
def test_unusual_request_id(prefill, decode, request_id):
    parameters = {"do_remote_decode": True, "request_id": request_id}
    response = prefill.submit_request(PROMPT, 1, parameters)
    run_until(lambda: response.is_finished, prefill)
    with edit_dispatch(response.parameters) as dispatch:
        assert dispatch.request_id == request_id[:128]
    assert_transferred(run_decode(decode, PROMPT, response.parameters))


def test_sliding_window_layers_in_one_group(start_engine):
    options = {"layers": WINDOW_LAYERS, "arguments": {"disable_hybrid_kv_cache_manager": True}}
    prefill, decode = start_engine("kv_producer", **options), start_engine("kv_consumer", **options)
    assert_transferred(run_decode(decode, PROMPT, run_prefill(prefill, PROMPT)))


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"policy": "fail"}, 'kv_load_failure_policy must be "recompute"'),
        ({"pipeline_parallel_size": 2}, "pipeline_parallel_size must be 1, but is 2"),
        ({"weight_transfer_config": {"backend": "nccl"}}, "would change the weights"),
        ({"extra_config": {"tracker": []}}, r"unknown keys \['tracker'\]"),
        ({"extra_config": {"port": "high"}}, "port"),
    ],
    ids=str,
)
def test_unsupported_configuration_is_refused(model, arguments, message):
    config = create_config(model, "kv_consumer", **arguments)
    with pytest.raises(ValueError, match=message):
        create_worker_connector(config, create_cache_config(config))


def test_group_that_vllm_does_not_transfer_is_refused(model):
    config = create_config(model, "kv_producer")
    cache_config = create_cache_config(config, layers=WINDOW_LAYERS)
    groups = cache_config.kv_cache_groups
    groups[-1] = dataclasses.replace(groups[-1], enable_kv_transfer=False)
    with pytest.raises(ValueError, match="each cache group must be"):
        create_worker_connector(config, cache_config)


def test_recurrent_state_outside_its_page_is_refused(model):
    config = create_config(model, "kv_producer")
    cache_config = create_cache_config(config)
    config.cache_config.use_replayssm = True
    with pytest.raises(ValueError, match="use_replayssm"):
        create_worker_connector(config, cache_config)


@pytest.mark.parametrize("layout", ["LHBNC", "BHLNC"])
def test_layout_with_scattered_pages_is_refused(start_engine, layout):
    with pytest.raises(ValueError, match="contiguous pages"):
        start_engine("kv_producer", layout=layout)


def test_remote_address_requires_a_secret(start_engine):
    with pytest.raises(ValueError, match="secret"):
        start_engine("kv_producer", {"listen_host": "0.0.0.0"})


def test_page_of_several_kernel_blocks():
    layer = torch.arange(8 * 6, dtype=torch.int16).view(8, 2, 3)
    assert torch.equal(
        view_pages(layer.transpose(1, 2), 4, 24), layer.view(4, 12).view(torch.uint8)
    )
