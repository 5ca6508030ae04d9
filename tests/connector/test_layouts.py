"""Unequal tensor parallelism and several cache groups. The model checks each byte that it reads."""

import pytest
from vllm.model_executor.layers.mamba import mamba_utils

from handoffs import (
    assert_computed_locally,
    assert_transferred,
    create_prompt,
    run_decode,
    run_prefill,
    run_until,
    run_until_empty,
)
from synthetic_layers import BLOCK_SIZE, HEAD_SIZE, AttentionLayer, LatentLayer, RecurrentLayer

HEAD_BYTES = BLOCK_SIZE * 2 * HEAD_SIZE * 2
WINDOW = 64
LAYERS_BY_MODEL = {
    "heads": [AttentionLayer(4)] * 3,
    "latent": [AttentionLayer(1)] * 3,
    "latent and heads": [AttentionLayer(1), AttentionLayer(1), AttentionLayer(2)],
    "some windows": [AttentionLayer(4), *[AttentionLayer(4, WINDOW)] * 2],
    "only windows": [AttentionLayer(4, WINDOW)] * 3,
    "latent windows": [LatentLayer(sliding_window=size) for size in (None, WINDOW, 8)],
    "chunks": [AttentionLayer(4), *[AttentionLayer(4, attention_chunk_size=WINDOW)] * 2],
    "recurrent": [AttentionLayer(2), RecurrentLayer("GDN_ATTN"), RecurrentLayer("MAMBA2")],
}
for_each_model = pytest.mark.parametrize("model_name", LAYERS_BY_MODEL)


def create_options(model_name, rank_count, **arguments):
    arguments["tensor_parallel_size"] = rank_count
    return {"layers": LAYERS_BY_MODEL[model_name], "arguments": arguments, "block_count": 128}


@pytest.fixture
def start_pair(start_engine):
    def start(model_name, prefill_rank_count=1, decode_rank_count=1, **options):
        return (
            start_engine(
                "kv_producer", **create_options(model_name, prefill_rank_count), **options
            ),
            start_engine("kv_consumer", **create_options(model_name, decode_rank_count), **options),
        )

    return start


def run_handoff(prefill, decode, prompt):
    """Returns the number of loaded bytes."""
    byte_count = decode.sum_samples("loaded_bytes")
    assert_transferred(run_decode(decode, prompt, run_prefill(prefill, prompt)))
    run_until_empty(prefill, decode)
    return decode.sum_samples("loaded_bytes") - byte_count


@for_each_model
@pytest.mark.parametrize(
    ("rank_counts", "has_device"),
    [((1, 4), False), ((4, 1), False), ((2, 4), True), ((4, 2), True)],
    ids=str,
)
def test_prompts_and_prefix_hits(start_pair, model_name, rank_counts, has_device):
    prefill, decode = start_pair(model_name, *rank_counts, has_device=has_device)
    # With 95 tokens, the last one reads a page that the next one does not.
    for token_count in (2, 64, 65, 95, 96):
        run_handoff(prefill, decode, create_prompt(token_count, seed=token_count))
    prompt = create_prompt(700)
    byte_count = run_handoff(prefill, decode, prompt[:577])
    assert run_handoff(prefill, decode, prompt[:600]) < byte_count


@pytest.mark.parametrize("rank_counts", [(1, 8), (4, 1), (4, 4)], ids=str)
def test_replicated_state_is_sent_once(start_pair, rank_counts):
    prefill, decode = start_pair("latent and heads", *rank_counts)
    assert run_handoff(prefill, decode, create_prompt(20 * BLOCK_SIZE)) == 20 * 4 * HEAD_BYTES
    # Each of the two parts has one offer for the latent layers, and one for each head.
    assert prefill.sum_samples("events", "offer", "") == 2 * 3


def test_only_the_window_is_held_and_sent(start_pair):
    prefill, decode = start_pair("some windows")
    prompt, page_count = create_prompt(30 * BLOCK_SIZE), 30 + 2 * WINDOW // BLOCK_SIZE
    parameters = run_prefill(prefill, prompt)
    assert prefill.count_used_blocks() == page_count
    response = decode.submit_request(prompt, 1, parameters)
    run_until(decode.count_used_blocks, decode)
    assert decode.count_used_blocks() == page_count
    run_until(lambda: response.is_finished, decode)
    assert decode.sum_samples("loaded_bytes") == page_count * 4 * HEAD_BYTES


@for_each_model
def test_failure_during_the_transfer(start_pair, relay, model_name):
    prefill, decode = start_pair(model_name, 1, 4)
    prompt = create_prompt(700)
    relay.byte_limit = 5 * HEAD_BYTES
    parameters = relay.redirect_ticket(run_prefill(prefill, prompt))
    assert_computed_locally(run_decode(decode, prompt, parameters))
    assert relay.forwarded_bytes >= relay.byte_limit
    assert decode.sum_samples("events", "fallback", "silent") == 1
    run_until_empty(prefill, decode, timeout=4)


@for_each_model
def test_preemption_on_both_sides(start_pair, model_name):
    prefill, decode = start_pair(model_name, 2, 1, is_asynchronous=True)
    prompt = create_prompt(700)
    response = prefill.submit_request(prompt, 1, {"do_remote_decode": True})
    run_until(lambda: response.computed_token_count > 512, prefill)
    prefill.preempt_running_requests()
    run_until(lambda: response.is_finished, prefill)
    assert response.request.num_preemptions == 1
    response = decode.submit_request(prompt, 10, response.parameters)
    run_until(lambda: response.token_ids, decode)
    decode.preempt_running_requests()
    run_until(lambda: response.is_finished, decode)
    assert response.request.num_preemptions == 1
    assert response.parameters == {"kv_path": "transfer"}
    assert response.has_expected_tokens()
    run_until_empty(prefill, decode)


def test_more_ranks_than_max_decode_ranks(start_pair):
    prefill, decode = start_pair("heads", 1, 4, extra_config={"max_decode_ranks": 2})
    prompt = create_prompt(700)
    assert_computed_locally(run_decode(decode, prompt, run_prefill(prefill, prompt)))
    assert decode.sum_samples("events", "fallback", "fingerprint_mismatch") == 1
    run_until_empty(prefill, decode)


def test_recurrent_state_with_prefix_caching_on_one_side(start_engine):
    prefill = start_engine("kv_producer", **create_options("recurrent", 1))
    options = create_options("recurrent", 2, enable_prefix_caching=False)
    run_handoff(prefill, start_engine("kv_consumer", **options), create_prompt(200))


def test_convolution_state_with_channels_first(start_pair, monkeypatch):
    monkeypatch.setattr(mamba_utils, "get_conv_state_layout", lambda: "DS")
    assert mamba_utils.is_conv_state_dim_first()
    run_handoff(*start_pair("recurrent", 1, 2), create_prompt(200))


def test_truncated_prompt_keeps_its_digest(start_pair):
    prefill, decode = start_pair("recurrent")
    prompt = create_prompt(200)
    assert_computed_locally(run_decode(decode, prompt[:-1], run_prefill(prefill, prompt)))
    assert decode.sum_samples("events", "fallback", "content_mismatch") == 1


@pytest.mark.parametrize(("token_count", "options"), [(1, {}), (200, {"prompt_logprobs": 1})])
def test_prompt_that_cannot_be_truncated(start_pair, token_count, options):
    prefill, _ = start_pair("recurrent")
    prompt = create_prompt(token_count)
    response = prefill.submit_request(prompt, 1, {"do_remote_decode": True}, **options)
    run_until(lambda: response.is_finished, prefill)
    assert (response.parameters, response.computed_token_count) == (None, token_count)
    run_until_empty(prefill)
