"""vLLM's limit on the number of loads, which it has since release 0.36."""

import pytest
from vllm.config import SchedulerConfig

from handoffs import (
    OUTPUT_TOKEN_COUNT,
    assert_transferred,
    create_prompt,
    run_until,
    run_until_empty,
)

pytestmark = pytest.mark.skipif(
    not hasattr(SchedulerConfig, "max_num_inflight_kv_loads"), reason="needs vLLM 0.36"
)

PROMPTS = [create_prompt(100, seed) for seed in range(4)]


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_handoff_beyond_the_limit_delays_no_local_prefill(gateway, is_asynchronous):
    prefill = gateway.start_engine("kv_producer")
    decode = gateway.start_engine(
        "kv_consumer", arguments={"max_num_inflight_kv_loads": 1}, is_asynchronous=is_asynchronous
    )
    # No load can end, because `prefill` runs no step.
    handoffs = [gateway.start_handoff(prefill, decode, prompt)[1] for prompt in PROMPTS[:2]]
    run_until(lambda: decode.count_used_blocks() > 0, decode)
    direct_response = decode.submit_request(PROMPTS[2], OUTPUT_TOKEN_COUNT)
    fallback = gateway.dispatch_decode(decode, PROMPTS[3])
    gateway.assign_prefill(fallback, None)
    run_until(lambda: direct_response.is_finished and fallback.response.is_finished, decode)

    run_until(lambda: all(each.response.is_finished for each in handoffs), prefill, decode)
    for handoff in handoffs:
        assert_transferred(handoff.response)
        assert handoff.response.has_expected_tokens()
    run_until_empty(prefill, decode)
