"""The connector on real engines, with the test as the router."""

import contextlib
import json
import math
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.pair import BLOCK_SIZE, Pair, complete_prompt, create_prompt
from harness.processes import fetch_metric


def create_transfer_config(role):
    return {
        "kv_connector": "AuditingConnector",
        "kv_connector_module_path": "auditing_connector",
        "kv_role": role,
        "kv_load_failure_policy": "recompute",
    }


class AuditedPair(Pair):
    def __init__(self, directory, rank_count, stack):
        self.rank_count = rank_count
        self._record_path = directory / "pages.jsonl"
        environment = {"PAGE_RECORD_FILE": str(self._record_path)}
        super().__init__(directory, stack, create_transfer_config, rank_count, **environment)

    def assert_same_pages(self, parameters, page_count, skipped_page_count=0):
        records = map(json.loads, self._record_path.read_text().splitlines())
        digests = {
            (record["action"], record["rank"]): record["digests"]
            for record in records
            if record["request_id"] == parameters["request_id"]
        }
        offered = [digests["offered", rank] for rank in range(self.rank_count)]
        assert (
            len({digest for pages in offered for digest in pages}) == page_count * self.rank_count
        )
        for rank, pages in enumerate(offered):
            assert digests["loaded", rank] == pages[skipped_page_count:]


# The model has three KV heads.
@pytest.fixture(scope="module", params=[1, 3], ids="tensor_parallel_size={}".format)
def running_pair(request, tmp_path_factory):
    with contextlib.ExitStack() as stack:
        yield AuditedPair(tmp_path_factory.mktemp("pair"), request.param, stack)


@pytest.mark.parametrize("token_count", [5, 64, 250])
def test_identical_pages_and_answer(pair, token_count):
    prompt = create_prompt(token_count)
    parameters = pair.run_prefill(prompt)
    response = pair.run_decode(prompt, parameters)
    assert response["kv_transfer_params"] == {"kv_path": "transfer"}
    pair.assert_same_pages(parameters, math.ceil(token_count / BLOCK_SIZE))
    pair.assert_same_answer(prompt, response)


def test_prefix_hits_on_both_sides(pair):
    hit_count = fetch_metric(pair.prefill_url, "vllm:prefix_cache_hits_total")
    prefill_prefix = create_prompt(40)
    decode_prefix = prefill_prefix + create_prompt(60)
    prompt = decode_prefix + create_prompt(50)
    complete_prompt(pair.prefill_url, prefill_prefix, 1)
    complete_prompt(pair.decode_url, decode_prefix, 1)
    parameters = pair.run_prefill(prompt)
    assert fetch_metric(pair.prefill_url, "vllm:prefix_cache_hits_total") == hit_count + BLOCK_SIZE
    response = pair.run_decode(prompt, parameters)
    pair.assert_same_pages(parameters, 5, skipped_page_count=3)
    pair.assert_same_answer(prompt, response)


def test_preemption_on_decode(pair):
    preemption_count = fetch_metric(pair.decode_url, "vllm:num_preemptions_total")

    def run_handoff(prompt):
        parameters = pair.run_prefill(prompt)
        return parameters, pair.run_decode(prompt, parameters, max_tokens=30)

    prompts = [create_prompt(120) for _ in range(2)]
    with ThreadPoolExecutor(2) as executor:
        results = list(executor.map(run_handoff, prompts))
    assert fetch_metric(pair.decode_url, "vllm:num_preemptions_total") > preemption_count
    for prompt, (parameters, response) in zip(prompts, results, strict=True):
        pair.assert_same_pages(parameters, 4)
        pair.assert_same_answer(prompt, response)


def test_clients_that_disconnect(pair):
    for timeout_s in (0.005, 0.02, 0.1):
        with pytest.raises(TimeoutError):
            pair.run_prefill(create_prompt(250), timeout_s)
        prompt = create_prompt(100)
        parameters = pair.run_prefill(prompt)
        with pytest.raises(TimeoutError):
            pair.run_decode(prompt, parameters, 150, timeout_s)
    prompt = create_prompt(100)
    parameters = pair.run_prefill(prompt)
    pair.assert_same_answer(prompt, pair.run_decode(prompt, parameters))
    pair.assert_same_pages(parameters, 4)


def test_unused_ticket_is_freed_within_3_seconds(pair):
    prompt = create_prompt(100)
    parameters = pair.run_prefill(prompt)
    time.sleep(1)
    assert fetch_metric(pair.prefill_url, "kvhandoff_held_blocks") == 4
    pair.wait_for_free_blocks(timeout_s=2)
    response = pair.run_decode(prompt, parameters)
    assert response["kv_transfer_params"] == {"kv_path": "local_prefill"}
    pair.assert_same_answer(prompt, response)


def test_ticket_of_another_prompt_is_not_loaded(pair):
    parameters = pair.run_prefill(create_prompt(40))
    prompt = create_prompt(40)
    response = pair.run_decode(prompt, parameters)
    assert response["kv_transfer_params"] == {"kv_path": "local_prefill"}
    pair.assert_same_answer(prompt, response)
