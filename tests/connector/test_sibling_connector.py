"""A prefill instance that also loads state through another child of MultiConnector."""

import dataclasses

import pytest
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorMetadata,
)

from handoffs import assert_transferred, create_prompt, run_until, run_until_empty
from scripted_gateway import ScriptedGateway
from synthetic_engine import Engine, create_config
from synthetic_layers import BLOCK_SIZE


class SiblingConnector(KVConnectorBase_V1):
    """Does nothing until a test makes it report a failed load."""

    def get_num_new_matched_tokens(self, request, num_computed_tokens):
        return 0, False

    def build_connector_meta(self, scheduler_output):
        return KVConnectorMetadata()

    def ignore_call(self, *arguments, **options):
        pass

    start_load_kv = wait_for_layer_load = save_kv_layer = ignore_call
    wait_for_save = update_state_after_alloc = ignore_call


@pytest.fixture
def gateway(model, resources):
    def start_engine(role, extra_config, **options):
        config = create_config(model, role, extra_config, disable_hybrid_kv_cache_manager=True)
        child = dataclasses.asdict(config.kv_transfer_config)
        del child["engine_id"]
        sibling = child | {"kv_connector": "SiblingConnector", "kv_connector_module_path": __name__}
        config.kv_transfer_config = KVTransferConfig(
            kv_connector="MultiConnector",
            kv_role=role,
            kv_load_failure_policy="recompute",
            kv_connector_extra_config={"connectors": [child, sibling]},
        )
        engine = Engine(config, **options)
        resources.callback(engine.close)
        return engine

    return ScriptedGateway(start_engine, resources)


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_blocks_of_a_failed_synchronous_load_are_not_transferred(
    gateway, monkeypatch, is_asynchronous
):
    prefill = gateway.start_engine("kv_producer", is_asynchronous=is_asynchronous)
    decode = gateway.start_engine("kv_consumer")
    source, request = gateway.start_handoff(prefill, decode, create_prompt(100))

    def get_invalid_block_ids(_):
        manager = prefill.scheduler.kv_cache_manager
        return {manager.get_block_ids(source.response.request.request_id)[0][0]}

    with monkeypatch.context() as patch:
        patch.setattr(SiblingConnector, "get_block_ids_with_load_errors", get_invalid_block_ids)
        prefill.run_step()
    run_until(
        lambda: request.find_report("handoff_ended") or request.response.token_ids, prefill, decode
    )
    assert request.response.token_ids == []
    gateway.assign_prefill(request, None)
    _, next_request = gateway.start_handoff(prefill, decode, create_prompt(100, seed=1))
    run_until_empty(prefill, decode)
    assert request.response.has_expected_tokens()
    assert_transferred(next_request.response)


def test_instance_with_another_connector_announces_no_histories(gateway):
    hello = gateway.start_engine("kv_producer").control.hello
    assert not hello.can_offer_history
    assert not hello.can_load_history


def run_step_with_failed_load(engine, monkeypatch, response):
    """The sibling fails to load the first page of `response`, so the step writes no valid state."""

    def count_matched_tokens(_, request, cached_token_count):
        return 2 * BLOCK_SIZE if request is response.request else 0, False

    def get_invalid_block_ids(_):
        manager = engine.scheduler.kv_cache_manager
        return {manager.get_block_ids(response.request.request_id)[0][0]}

    with monkeypatch.context() as patch:
        patch.setattr(SiblingConnector, "get_num_new_matched_tokens", count_matched_tokens)
        patch.setattr(SiblingConnector, "get_block_ids_with_load_errors", get_invalid_block_ids)
        patch.setattr(SiblingConnector, "get_external_cache_hit_sources", lambda *_: None)
        patch.setattr(engine, "_run_attention", lambda *_: None)
        engine.run_step()


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_request_that_is_aborted_after_a_failed_synchronous_load_leaves_no_cached_pages(
    gateway, monkeypatch, is_asynchronous
):
    prefill = gateway.start_engine("kv_producer", is_asynchronous=is_asynchronous)
    decode = gateway.start_engine("kv_consumer")
    prompt = create_prompt(4 * BLOCK_SIZE + 1)
    aborted = prefill.submit_request(prompt, 1)
    run_step_with_failed_load(prefill, monkeypatch, aborted)
    prefill.abort_request(aborted)
    run_until_empty(prefill)
    # With a valid first page, a prefix hit would reach the pages after the invalid one again.
    prefill.submit_request(prompt[: BLOCK_SIZE + 1], 1)
    run_until_empty(prefill)

    source, request = gateway.start_handoff(prefill, decode, prompt)
    run_until_empty(prefill, decode)
    assert source.response.computed_token_count == len(prompt) - BLOCK_SIZE
    assert_transferred(request.response)


def test_request_that_shares_the_pages_of_a_failed_synchronous_load_computes_them_itself(
    gateway, monkeypatch
):
    prefill = gateway.start_engine("kv_producer")
    prompt = create_prompt(3 * BLOCK_SIZE + 1)
    aborted = prefill.submit_request(prompt, 1)
    sharing = prefill.submit_request(prompt + create_prompt(BLOCK_SIZE, seed=1), 1)
    run_step_with_failed_load(prefill, monkeypatch, aborted)
    prefill.abort_request(aborted)
    run_until_empty(prefill)
    assert sharing.has_expected_tokens()
