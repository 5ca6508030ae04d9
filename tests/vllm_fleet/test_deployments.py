"""Speculation, parallelism and cache groups, on real engines with random models."""

import contextlib
import re
import secrets
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Stream
from harness.deployments import Deployment, Features, call_first_rank
from harness.faults import apply_fault
from harness.oracle import fetch_response
from harness.pair import create_body, create_prompt, create_random_body
from harness.processes import fetch_metric, fetch_text, get_time_ms, wait_until
from harness.streams import read_stream
from replay_plugins import HAS_FIRST_MODEL_RUNNER

FEATURES = {
    "eagle": Features("eagle"),
    "eagle3_staged": Features("eagle3", is_staged=True),
    "mtp": Features("mtp"),
    "draft_model": Features("draft_model"),
    "dflash_staged": Features("dflash", is_staged=True),
    "dense_staged": Features(data_parallel_size=2, is_staged=True),
    "experts_external": Features(None, 2, has_experts=True, has_external_balancer=True),
    "combination": Features("eagle3", 2, has_experts=True, is_staged=True),
    "wider_decode": Features(rank_counts=(1, 4)),
    "narrower_decode_staged": Features(rank_counts=(2, 1), is_staged=True),
    "window_staged": Features(
        model_type="gemma3_text", decode_block_count=72, rank_counts=(1, 2), is_staged=True
    ),
    # vLLM's CPU kernel for Mamba-2 fails with prefix caching.
    "mamba": Features(
        model_type="granitemoehybrid",
        has_prefix_cache=False,
        decode_block_count=35,
        rank_counts=(1, 2),
    ),
    # vLLM's CPU kernel for linear attention needs bfloat16.
    "linear_staged": Features(
        model_type="qwen3_next",
        decode_block_count=26 if HAS_FIRST_MODEL_RUNNER else 20,  # vLLM 0.36 has larger blocks.
        dtype="bfloat16",
        rank_counts=(2, 1),
        is_staged=True,
    ),
    "eagle_wider_decode": Features("eagle", rank_counts=(1, 2)),
}
HYBRID_MODEL_TYPES = ("gemma3_text", "granitemoehybrid", "qwen3_next")
TIMEOUT_S = 120

pytestmark = [
    pytest.mark.usefixtures("seed_prompts"),
    pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning"),
]


@pytest.fixture(scope="module", params=FEATURES)
def fleet(request, tmp_path_factory):
    with contextlib.ExitStack() as stack:
        fleet = Deployment(tmp_path_factory.mktemp(request.param), FEATURES[request.param], stack)
        fleet.wait_until_ready()
        yield fleet


def find_events(fleet, name, start_ms):
    return [event for event in fleet.read_events(start_ms) if event["event"] == name]


def sum_metric(engines, name, label=""):
    return sum(fetch_metric(engine.url, name, label) for engine in engines)


def count_requests_by_rank(fleet):
    return [
        sum_metric(engines, "vllm:request_success_total", f'engine="{index}"')
        for engines in (fleet.prefill_engines, fleet.decode_engines)
        for index in range(fleet.features.data_parallel_size)
    ]


@contextlib.contextmanager
def expect_requests_on_every_rank(fleet):
    old_counts = count_requests_by_rank(fleet)
    yield
    counts = list(zip(old_counts, count_requests_by_rank(fleet), strict=True))
    assert all(old_count < new_count for old_count, new_count in counts), counts


def test_handoffs_behind_the_gateway(fleet, gateway_url):
    bodies = [create_random_body(token_count) for token_count in [255, 256, 257, 513, 1100] * 4]
    with expect_requests_on_every_rank(fleet):
        streams = [Stream(gateway_url, body, TIMEOUT_S).wait_for_end() for body in bodies]
    for body, stream in zip(bodies, streams, strict=True):
        assert (stream.outcome, stream.headers["X-KV-Path"]) == ("completed", "transfer")
        fleet.assert_same_answer(body, stream.chunks)
    assert (fleet.options.directory / "early_layers").exists()


def test_replayed_streams(fleet, gateway_url):
    for event_count in [3, 20, 45]:
        body = create_random_body(500, max_tokens=200)
        options = {"stream_options": {"include_usage": True}}
        request_id = f"cut-{event_count}-{secrets.token_hex(8)}"
        stream = read_stream(gateway_url, "completions", body | options, request_id)
        fleet.assert_same_answer(body, stream.events)
    assert list(fleet.directory.glob("cut-*.replayed"))
    assert not list(fleet.directory.glob("cut-*.declined"))


def test_prompt_of_one_token(fleet, gateway_url):
    body = create_random_body(1)
    fleet.assert_same_answer(body, Stream(gateway_url, body, TIMEOUT_S).wait_for_end().chunks)


@pytest.mark.parametrize("selects_ranks", [False, True])
def test_handoffs_behind_vllm_router(fleet, selects_ranks):
    rank_count = fleet.options.instances_per_engine
    if selects_ranks and rank_count == 1:
        pytest.skip("each API server has one rank")
    flags = ["--intra-node-data-parallel-size", rank_count if selects_ranks else 1]
    # A window or a recurrent state is sent without the last token, so one token has no handoff.
    min_token_count = 2 if fleet.features.model_type in HYBRID_MODEL_TYPES else 1
    bodies = [create_random_body(count) for count in [min_token_count, 2, 32, 33, 95, 600] * 4]
    with (
        fleet.run_router([*flags, "--policy", "round_robin"]) as url,
        expect_requests_on_every_rank(fleet),
        ThreadPoolExecutor(3) as executor,
    ):
        responses = list(executor.map(lambda body: fetch_response(url, body), bodies))
    for body, response in zip(bodies, responses, strict=True):
        assert response["kv_transfer_params"] == {"kv_path": "transfer"}
        fleet.assert_same_answer(body, [response])


def test_prefix_hits_on_both_sides(fleet):
    if not fleet.features.has_prefix_cache:
        pytest.skip("needs a prefix cache")
    urls = fleet.prefill_url, fleet.decode_url
    hit_counts = [fetch_metric(url, "vllm:prefix_cache_hits_total") for url in urls]
    prompt = ""
    for url in urls:
        prompt += create_prompt(320)
        call_first_rank(url, create_body(prompt, 1))
    body = create_body(prompt + create_prompt(100), 16)
    response = call_first_rank(fleet.decode_url, fleet.run_prefill(body))
    assert response["kv_transfer_params"] == {"kv_path": "transfer"}
    for url, hit_count in zip(urls, hit_counts, strict=True):
        # With recurrent layers, vLLM chooses the block size.
        block_size = int(re.search(r'[{,]block_size="(\d+)"', fetch_text(url + "/metrics"))[1])
        expected_count = hit_count + (320 - 1) // block_size * block_size
        assert fetch_metric(url, "vllm:prefix_cache_hits_total") >= expected_count
    fleet.assert_same_answer(body, [response])


def test_loaded_state_equals_that_of_local_prefill(fleet):
    if fleet.features.speculative_method or fleet.features.rank_counts == (1, 1):
        pytest.skip("needs unequal rank counts without speculation")
    body = create_random_body(960, max_tokens=1)  # A multiple of each model's block size.
    ranks = range(fleet.features.rank_counts[1])
    decode_body = fleet.run_prefill(body)
    with fleet.enable_fault("record_state"):
        response = call_first_rank(fleet.decode_url, decode_body)
        loaded_pages = [page for rank in ranks for page in fleet.read_recorded_pages(rank)]
        call_first_rank(fleet.decode_url, body | {"cache_salt": "local"})
        local_pages = [page for rank in ranks for page in fleet.read_recorded_pages(rank)]
    assert response["kv_transfer_params"] == {"kv_path": "transfer"}
    errors = [
        float((loaded - local).norm() / local.norm())
        for loaded, local in zip(loaded_pages, local_pages, strict=True)
    ]
    print(f"the largest relative error of {len(errors)} pages is {max(errors):.2g}")
    # One wrong head of eight would give 0.5.
    assert all(error < (1e-3 if fleet.features.dtype == "float32" else 0.1) for error in errors)


def test_preemption_on_decode(fleet):
    preemption_count = fetch_metric(fleet.decode_url, "vllm:num_preemptions_total")
    bodies = [create_random_body(900, max_tokens=200) for _ in range(2)]
    decode_bodies = list(map(fleet.run_prefill, bodies))
    with ThreadPoolExecutor(2) as executor:
        responses = list(executor.map(call_first_rank, [fleet.decode_url] * 2, decode_bodies))
    assert fetch_metric(fleet.decode_url, "vllm:num_preemptions_total") > preemption_count
    for body, response in zip(bodies, responses, strict=True):
        assert response["kv_transfer_params"] == {"kv_path": "transfer"}
        fleet.assert_same_answer(body, [response])


def test_hang_during_the_transfer(fleet, gateway_url):
    body = create_random_body(1400)
    metric = gateway_url, "kvhandoff_prefill_instances"
    instance_count = fetch_metric(*metric)
    with fleet.enable_fault("hang_after_first_part"):
        stream = Stream(gateway_url, body, TIMEOUT_S).wait_for_end()
        wait_until(lambda: fetch_metric(*metric) < instance_count, "the exclusion", timeout_s=3)
    assert (stream.outcome, stream.headers["X-KV-Path"]) == ("completed", "local_prefill")
    first_part, *_ = find_events(fleet, "transfer_end", stream.sent_ms)
    [fallback] = find_events(fleet, "fallback", stream.sent_ms)
    assert fallback["time_ms"] - first_part["time_ms"] < 2000
    fleet.assert_same_answer(body, stream.chunks)


def test_acceptance_equals_that_after_local_prefill(fleet):
    if not fleet.features.speculative_method:
        pytest.skip("needs a draft model")

    def count_accepted_tokens(body, uses_handoff):
        metric = fleet.decode_url, "vllm:spec_decode_num_accepted_tokens_total"
        old_count = fetch_metric(*metric)
        body = body | {"cache_salt": secrets.token_hex(8)}
        response = call_first_rank(metric[0], fleet.run_prefill(body) if uses_handoff else body)
        assert not uses_handoff or response["kv_transfer_params"] == {"kv_path": "transfer"}
        return fetch_metric(*metric) - old_count

    bodies = [create_random_body(count, max_tokens=64) for count in (31, 32, 33, 256, 513, 1100)]
    expected_counts = [count_accepted_tokens(body, uses_handoff=False) for body in bodies]
    assert [count_accepted_tokens(body, uses_handoff=True) for body in bodies] == expected_counts
    with fleet.enable_fault("zero_last_layer"):
        control_counts = [count_accepted_tokens(body, uses_handoff=True) for body in bodies]
    print(f"accepted {expected_counts}, and {control_counts} without the draft model's state")
    assert control_counts != expected_counts


def test_long_step_of_another_rank_is_no_stall(fleet):
    if not fleet.features.has_experts:
        pytest.skip("the ranks are independent")
    start_ms = get_time_ms()
    headers = {"X-data-parallel-rank": str(fleet.options.instances_per_engine - 1)}
    with fleet.enable_fault("slow_layers"):
        other = Stream(fleet.prefill_engines[-1].url, create_random_body(900, 1), 120, headers)
        call_first_rank(fleet.prefill_url, create_random_body(50, 1))
        assert other.wait_for_end().outcome == "completed"
    assert not find_events(fleet, "engine_stall", start_ms)


def test_paused_prefill_worker_excludes_only_the_ranks_that_it_blocks(fleet, gateway_url):
    if fleet.features.data_parallel_size == 1:
        pytest.skip("needs data parallelism")
    instance_count, path = (0, "local_prefill") if fleet.features.has_experts else (1, "transfer")
    bodies = [create_random_body(600) for _ in range(2)]
    with apply_fault(fleet, fleet.prefill_engines[-1], "pause_worker"):
        streams = [Stream(gateway_url, bodies[0], TIMEOUT_S)]
        wait_until(
            lambda: fetch_metric(gateway_url, "kvhandoff_prefill_instances") == instance_count,
            "the exclusion",
            timeout_s=2,
        )
        streams.append(Stream(gateway_url, bodies[1], TIMEOUT_S))
        assert [stream.wait_for_end().outcome for stream in streams] == ["completed"] * 2
    assert streams[1].headers["X-KV-Path"] == path
    fleet.wait_for_full_service(gateway_url)
    for body, stream in zip(bodies, streams, strict=True):
        fleet.assert_same_answer(body, stream.chunks)


def test_paused_decode_worker_excludes_all_ranks_of_its_group(fleet, gateway_url):
    if not fleet.features.has_experts:
        pytest.skip("the ranks are independent")
    body = create_random_body(600)
    with apply_fault(fleet, fleet.decode_engines[-1], "pause_worker") as fault_ms:
        stream = Stream(gateway_url, body, TIMEOUT_S)
        wait_until(
            lambda: len(find_events(fleet, "worker_lost", fault_ms)) == 2, "both ranks", timeout_s=2
        )
    fleet.assert_same_answer(body, stream.wait_for_end().chunks)
    fleet.wait_for_full_service(gateway_url)
