"""A preempted request leaves only computed pages in the prefix cache."""

import pytest

from handoffs import create_prompt, run_until
from synthetic_layers import BLOCK_SIZE, AttentionLayer

CHUNK_TOKEN_COUNT = 4 * BLOCK_SIZE
LONG_PROMPT = create_prompt(5 * CHUNK_TOKEN_COUNT)
ARGUMENTS = {
    "scheduling_policy": "priority",
    "long_prefill_token_threshold": CHUNK_TOKEN_COUNT,
    "max_num_batched_tokens": 2 * CHUNK_TOKEN_COUNT,
}


@pytest.mark.parametrize("role", ["kv_producer", "kv_consumer"])
@pytest.mark.parametrize("window", [None, len(LONG_PROMPT)])
def test_chunk_that_a_higher_priority_removes_from_its_step_is_not_cached(
    start_engine, role, window
):
    layers = [AttentionLayer(), *[AttentionLayer(sliding_window=window)] * 2]
    engine = start_engine(role, arguments=ARGUMENTS, layers=layers, block_count=128)
    low_priority = engine.submit_request(LONG_PROMPT, 1, inputs={"priority": 1})
    engine.run_step()
    high_priority = engine.submit_request(create_prompt(BLOCK_SIZE, seed=1), 2)
    engine.run_step()
    # The next chunk gets the last free blocks, and then the other request needs one.
    manager = engine.scheduler.kv_cache_manager
    pool = manager.block_pool
    chunk_block_count = manager.num_kv_cache_groups * CHUNK_TOKEN_COUNT // BLOCK_SIZE
    held_blocks = pool.get_new_blocks(pool.get_num_free_blocks() - chunk_block_count)
    engine.run_step()
    pool.free_blocks(held_blocks)

    assert low_priority.request.num_preemptions == 1
    _, cached_token_count, *_ = manager.get_computed_blocks(low_priority.request)
    assert cached_token_count == low_priority.computed_token_count
    run_until(lambda: low_priority.is_finished and high_priority.is_finished, engine)
    assert low_priority.has_expected_tokens()
