"""A request whose load has failed holds no blocks, so it must not wait ahead of those that do."""

import pytest

from handoffs import OUTPUT_TOKEN_COUNT, create_prompt, run_prefill, run_until, run_until_empty
from synthetic_layers import AttentionLayer

LAYERS = [AttentionLayer(), AttentionLayer(sliding_window=64), AttentionLayer(sliding_window=64)]


@pytest.mark.parametrize(("is_asynchronous", "block_count"), [(False, 70), (True, 90)])
def test_fallback_that_lacks_blocks_does_not_block_a_loaded_request(
    start_engine, is_asynchronous, block_count
):
    """The cache holds both loads, but local prefill needs the window and a whole step."""
    arguments = {"max_num_batched_tokens": 512}
    prefill = start_engine("kv_producer", layers=LAYERS, block_count=256)
    decode = start_engine(
        "kv_consumer",
        None,
        arguments,
        layers=LAYERS,
        block_count=block_count,
        is_asynchronous=is_asynchronous,
    )
    failing_prompt, loaded_prompt = create_prompt(900), create_prompt(500, seed=1)
    tickets = [run_prefill(prefill, each) for each in (create_prompt(900, seed=2), loaded_prompt)]
    responses = [
        decode.submit_request(prompt, OUTPUT_TOKEN_COUNT, ticket)
        for prompt, ticket in zip((failing_prompt, loaded_prompt), tickets, strict=True)
    ]
    run_until(lambda: all(response.is_finished for response in responses), prefill, decode)
    assert all(response.has_expected_tokens() for response in responses)
    assert responses[0].parameters == {"kv_path": "local_prefill"}
    run_until_empty(prefill, decode, timeout=10)
