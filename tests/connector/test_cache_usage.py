"""The cache counts that vLLM's API server reports behind another router."""

import pytest
from vllm.v1.engine import EngineCoreOutput
from vllm.v1.serial_utils import MsgpackDecoder, MsgpackEncoder

from handoffs import assert_transferred, create_prompt, run_prefill, run_until, run_until_empty


def run_transfer(decode, prompt, parameters):
    """Returns the statistics of the prefill, as the API server receives them."""
    response = decode.submit_request(prompt, 4, parameters)
    statistics = response.request.prefill_stats
    run_until(lambda: response.is_finished, decode)
    assert_transferred(response)
    message = MsgpackEncoder().encode(EngineCoreOutput("id", [], prefill_stats=statistics))
    return MsgpackDecoder(EngineCoreOutput).decode(message).prefill_stats


@pytest.mark.parametrize("hit_count", [0, 128])
def test_transferred_tokens_after_the_remote_hit_count_as_created(prefill, decode, hit_count):
    prompt = create_prompt(500)
    prefix_response = prefill.submit_request([*prompt[:hit_count], 0], 1)
    run_until(lambda: prefix_response.is_finished, prefill)
    parameters = run_prefill(prefill, prompt)
    assert parameters["remote_prefill_cached_tokens"] == hit_count
    statistics = run_transfer(decode, prompt, parameters)
    assert statistics.num_cache_creation_tokens == 480 - hit_count
    assert statistics.num_external_cached_tokens >= 499
    run_until_empty(prefill, decode)


def test_transferred_tokens_are_no_hit_if_the_router_omits_the_remote_hit(prefill, decode):
    prompt = create_prompt(500)
    parameters = run_prefill(prefill, prompt)
    del parameters["remote_prefill_cached_tokens"]
    statistics = run_transfer(decode, prompt, parameters)
    assert (statistics.num_cached_tokens, statistics.num_cache_creation_tokens) == (0, 480)
    run_until_empty(prefill, decode)
