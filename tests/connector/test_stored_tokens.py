"""The count from which a gateway computes a response's cache creation tokens."""

import pytest

from handoffs import assert_transferred, create_prompt, run_until_empty


@pytest.mark.parametrize(
    ("token_count", "has_prefix_cache", "expected_count"),
    [(500, True, 480), (511, True, 480), (512, True, 512), (500, False, 0)],
)
def test_first_token_report_counts_the_full_blocks_of_the_prompt(
    gateway, token_count, has_prefix_cache, expected_count
):
    prefill = gateway.start_engine("kv_producer")
    decode = gateway.start_engine(
        "kv_consumer", arguments={"enable_prefix_caching": has_prefix_cache}
    )
    _, request = gateway.start_handoff(prefill, decode, create_prompt(token_count))
    run_until_empty(prefill, decode)
    assert_transferred(request.response)
    assert request.find_report("first_token").stored_tokens == expected_count
