"""The connector as a child of MultiConnector. Its sibling plants wrong blocks for the oracle."""

import contextlib

import pytest

from harness.pair import Pair, create_prompt
from harness.processes import fetch_metric, wait_until


def create_transfer_config(role):
    children = [
        # The wheel's entry point registers this name.
        {"kv_connector": "KvHandoffConnector"},
        {
            "kv_connector": "BlockReplacingConnector",
            "kv_connector_module_path": "block_replacing_connector",
        },
    ]
    return {
        "kv_connector": "MultiConnector",
        "kv_role": role,
        "kv_load_failure_policy": "recompute",
        "kv_connector_extra_config": {
            "connectors": [child | {"kv_role": role} for child in children]
        },
    }


@pytest.fixture(scope="module")
def running_pair(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        yield Pair(tmp_path_factory.mktemp("pair"), stack, create_transfer_config)


def test_transfer_and_its_metric(pair):
    def count_transfers():
        return fetch_metric(pair.decode_url, "kvhandoff_requests_total", 'path="transfer"')

    transfer_count = count_transfers()
    prompt = create_prompt(250)
    response = pair.run_decode(prompt, pair.run_prefill(prompt))
    assert response["kv_transfer_params"] == {"kv_path": "transfer"}
    pair.assert_same_answer(prompt, response)
    wait_until(lambda: count_transfers() == transfer_count + 1, "the transfer's metric")


def test_expired_ticket_is_recomputed(pair):
    prompt = create_prompt(100)
    parameters = pair.run_prefill(prompt)
    pair.wait_for_free_blocks(timeout_s=30)
    response = pair.run_decode(prompt, parameters)
    assert response["kv_transfer_params"] == {"kv_path": "local_prefill"}
    pair.assert_same_answer(prompt, response)


@pytest.mark.parametrize("block_index", range(8))
def test_oracle_detects_one_block_of_another_prompt(pair, block_index):
    def check_handoff(**actions):
        prompt = create_prompt(250)
        response = pair.run_decode(prompt, pair.run_prefill(prompt), 1, vllm_xargs=actions)
        pair.assert_same_answer(prompt, response)

    check_handoff(save_block=block_index)
    with pytest.raises(AssertionError, match=r"log probabilities differ by \d"):
        check_handoff(replace_block=block_index)
