"""DeepSeek-V4 on real engines. Its CPU kernels give the same result for any batch, so log
probabilities are comparable in bfloat16, as long as the rank counts are equal."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Stream
from harness.deployments import Deployment, Features, call_first_rank
from harness.faults import apply_fault
from harness.oracle import assert_same_answer, fetch_response
from harness.pair import create_body, create_prompt, create_random_body
from harness.processes import fetch_metric

# Two of windows, one of compressed keys, and one for the inputs of each kind of compressor.
GROUP_COUNT = 5
TIMEOUT_S = 120

pytestmark = pytest.mark.usefixtures("seed_prompts")


@pytest.fixture(scope="module", params=[(1, False), (2, True)], ids=["1to1", "2to2_staged"])
def fleet(request, tmp_path_factory):
    rank_count, is_staged = request.param
    features = Features(
        model_type="deepseek_v4",
        dtype="bfloat16",
        rank_counts=(rank_count, rank_count),
        is_staged=is_staged,
        decode_block_count=160,
        # That of the prefill instance, because it changes the kernels' rounding.
        decode_context_tokens=4096,
    )
    with contextlib.ExitStack() as stack:
        fleet = Deployment(tmp_path_factory.mktemp("compressed"), features, stack)
        fleet.wait_until_ready()
        yield fleet


def run_handoff(fleet, body):
    response = call_first_rank(fleet.decode_url, fleet.run_prefill(body))
    assert response["kv_transfer_params"] == {"kv_path": "transfer"}
    return response


# The indexer's keys matter only beyond 2,048 tokens.
@pytest.mark.parametrize("token_count", [255, 256, 257, 258, 634, 2600])
def test_handoff_behind_the_gateway(fleet, gateway_url, token_count):
    body = create_random_body(token_count)
    stream = Stream(gateway_url, body, TIMEOUT_S).wait_for_end()
    assert (stream.outcome, stream.headers["X-KV-Path"]) == ("completed", "transfer")
    assert_same_answer(fleet.prefill_url, body, stream.chunks)


def test_handoffs_behind_vllm_router(fleet):
    bodies = [create_random_body(count) for count in (2, 4, 5, 9, 120, 128, 129, 192, 600)]
    with fleet.run_router() as url:
        responses = [fetch_response(url, body) for body in bodies]
    for body, response in zip(bodies, responses, strict=True):
        assert response["kv_transfer_params"] == {"kv_path": "transfer"}
        assert_same_answer(fleet.prefill_url, body, [response])


@pytest.mark.parametrize("group_index", range(GROUP_COUNT))
def test_comparison_detects_a_wrong_group(fleet, group_index):
    body = create_random_body(250)  # Each group has one part, and the output passes token 256.
    with fleet.enable_fault(f"zero_part_{group_index}"):
        response = run_handoff(fleet, body)
    with pytest.raises(AssertionError, match="log probabilities differ"):
        assert_same_answer(fleet.prefill_url, body, [response])


def test_prefix_hits_on_both_sides(fleet):
    urls = fleet.prefill_url, fleet.decode_url
    hit_counts = [fetch_metric(url, "vllm:prefix_cache_hits_total") for url in urls]
    prompt = ""
    for url in urls:
        prompt += create_prompt(270)
        call_first_rank(url, create_body(prompt, 1))
    body = create_body(prompt + create_prompt(90), 16)
    response = run_handoff(fleet, body)
    for url, hit_count in zip(urls, hit_counts, strict=True):
        assert fetch_metric(url, "vllm:prefix_cache_hits_total") >= hit_count + 256
    assert_same_answer(fleet.prefill_url, body, [response])


def test_preemption_on_decode(fleet):
    preemption_count = fetch_metric(fleet.decode_url, "vllm:num_preemptions_total")
    bodies = [create_random_body(30, max_tokens=110) for _ in range(8)]
    with ThreadPoolExecutor(len(bodies)) as executor:
        responses = list(executor.map(lambda body: run_handoff(fleet, body), bodies))
    assert fetch_metric(fleet.decode_url, "vllm:num_preemptions_total") > preemption_count
    for body, response in zip(bodies, responses, strict=True):
        assert_same_answer(fleet.prefill_url, body, [response])


def test_paused_prefill_rank(fleet):
    body = create_random_body(1150)
    decode_body = fleet.run_prefill(body)
    with apply_fault(fleet, fleet.prefill_engines[0], "pause_worker"):
        response = call_first_rank(fleet.decode_url, decode_body)
    assert response["kv_transfer_params"] == {"kv_path": "local_prefill"}
    assert_same_answer(fleet.prefill_url, body, [response])
