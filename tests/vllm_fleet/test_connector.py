"""The connector on real engines, with the test as the router. They run in float32, in which greedy
text does not depend on where or in which batch a prompt was computed."""

import contextlib
import json
import math
import os
import random
import secrets
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.client import WORDS
from harness.engine import ENVIRONMENT, MODEL, START_TIMEOUT_S, download_model
from harness.processes import ProcessGroup, fetch_json, fetch_metric, find_free_port, wait_until

BLOCK_SIZE = 32
# The decode instance has room for two requests of 128 tokens, but not for their outputs.
BLOCK_COUNTS = {"kv_producer": 64, "kv_consumer": 10}
FLAGS = (
    f"--dtype float32 --enforce-eager --block-size {BLOCK_SIZE} --max-model-len 288 "
    "--max-num-batched-tokens 96 --max-num-seqs 8 --kv-cache-memory-bytes 268435456"
)
TIMEOUT_S = 600


class Pair:
    def __init__(self, directory, rank_count, stack):
        self.rank_count = rank_count
        self._record_path = directory / "pages.jsonl"
        python_path = [str(Path(__file__).parent), os.environ.get("PYTHONPATH", "")]
        environment = ENVIRONMENT | {
            "PAGE_RECORD_FILE": str(self._record_path),
            "PYTHONPATH": os.pathsep.join(python_path),
        }
        groups = {}
        for role, block_count in BLOCK_COUNTS.items():
            port = find_free_port()
            connector = {
                "kv_connector": "AuditingConnector",
                "kv_connector_module_path": "auditing_connector",
                "kv_role": role,
                "kv_load_failure_policy": "recompute",
            }
            command = [
                *(Path(sys.executable).with_name("vllm"), "serve", MODEL, *FLAGS.split()),
                *("--served-model-name", MODEL, "--host", "127.0.0.1", "--port", port),
                *("--tensor-parallel-size", rank_count, "--num-gpu-blocks-override", block_count),
                *("--kv-transfer-config", json.dumps(connector)),
            ]
            group = ProcessGroup(command, directory / f"{role}.log", environment)
            stack.callback(group.kill)
            groups[f"http://127.0.0.1:{port}"] = group
        for url, group in groups.items():
            group.wait_for_url(url + "/health", START_TIMEOUT_S)
        self.prefill_url, self.decode_url = groups

    def run_prefill(self, prompt, timeout_s=TIMEOUT_S):
        parameters = {"do_remote_decode": True, "request_id": secrets.token_hex(8)}
        response = complete_prompt(
            self.prefill_url, prompt, 1, timeout_s, kv_transfer_params=parameters
        )
        return response["kv_transfer_params"]

    def run_decode(self, prompt, parameters, max_tokens=8, timeout_s=TIMEOUT_S):
        return complete_prompt(
            self.decode_url, prompt, max_tokens, timeout_s, kv_transfer_params=parameters
        )

    def assert_same_text(self, prompt, response):
        """Compares with one engine that computes the whole request without its prefix cache."""
        max_tokens = response["usage"]["completion_tokens"]
        expected = complete_prompt(
            self.prefill_url, prompt, max_tokens, cache_salt=secrets.token_hex(8)
        )
        assert response["choices"][0]["text"] == expected["choices"][0]["text"]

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

    def wait_for_free_blocks(self, timeout_s):
        def are_blocks_free():
            urls = self.prefill_url, self.decode_url
            return not any(fetch_metric(url, "vllm:kv_cache_usage_perc") for url in urls)

        wait_until(are_blocks_free, "every block to be free", timeout_s)


def create_prompt(token_count):
    """The model's continuation of random words depends on all of its state."""
    return "".join(f" {word}" for word in random.choices(WORDS, k=token_count))


def complete_prompt(url, prompt, max_tokens, timeout_s=TIMEOUT_S, **fields):
    body = {"prompt": prompt, "max_tokens": max_tokens, "temperature": 0, "ignore_eos": True}
    return fetch_json(url + "/v1/completions", body | fields, timeout_s)


# The model has three KV heads.
@pytest.fixture(scope="module", params=[1, 3], ids="tensor_parallel_size={}".format)
def running_pair(request, tmp_path_factory):
    download_model()
    with contextlib.ExitStack() as stack:
        yield Pair(tmp_path_factory.mktemp("pair"), request.param, stack)


@pytest.fixture
def pair(running_pair, request):
    random.seed(request.node.name)
    yield running_pair
    running_pair.wait_for_free_blocks(timeout_s=30)


@pytest.mark.parametrize("token_count", [5, 64, 250])
def test_identical_pages_and_text(pair, token_count):
    prompt = create_prompt(token_count)
    parameters = pair.run_prefill(prompt)
    response = pair.run_decode(prompt, parameters)
    assert response["kv_transfer_params"] == {"kv_path": "transfer"}
    pair.assert_same_pages(parameters, math.ceil(token_count / BLOCK_SIZE))
    pair.assert_same_text(prompt, response)


def test_prefix_hits_on_both_sides(pair):
    prefill_prefix = create_prompt(40)
    decode_prefix = prefill_prefix + create_prompt(60)
    prompt = decode_prefix + create_prompt(50)
    complete_prompt(pair.prefill_url, prefill_prefix, 1)
    complete_prompt(pair.decode_url, decode_prefix, 1)
    parameters = pair.run_prefill(prompt)
    assert parameters["cached_token_count"] == BLOCK_SIZE
    response = pair.run_decode(prompt, parameters)
    pair.assert_same_pages(parameters, 5, skipped_page_count=3)
    pair.assert_same_text(prompt, response)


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
        pair.assert_same_text(prompt, response)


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
    pair.assert_same_text(prompt, pair.run_decode(prompt, parameters))
    pair.assert_same_pages(parameters, 4)


def test_unused_ticket_is_freed_within_3_seconds(pair):
    prompt = create_prompt(100)
    parameters = pair.run_prefill(prompt)
    time.sleep(1)
    assert fetch_metric(pair.prefill_url, "kvhandoff_held_blocks") == 4
    pair.wait_for_free_blocks(timeout_s=2)
    response = pair.run_decode(prompt, parameters)
    assert response["kv_transfer_params"] == {"kv_path": "local_prefill"}
    pair.assert_same_text(prompt, response)


def test_ticket_of_another_prompt_is_not_loaded(pair):
    parameters = pair.run_prefill(create_prompt(40))
    prompt = create_prompt(40)
    response = pair.run_decode(prompt, parameters)
    assert response["kv_transfer_params"] == {"kv_path": "local_prefill"}
    pair.assert_same_text(prompt, response)
