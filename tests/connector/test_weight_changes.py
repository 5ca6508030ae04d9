"""Weights that change in a running instance, through vLLM's `collective_rpc`."""

import pytest
import torch

from handoffs import (
    OUTPUT_TOKEN_COUNT,
    assert_computed_locally,
    assert_transferred,
    create_prompt,
    run_decode,
    run_prefill,
    run_until,
    run_until_empty,
)
from kvhandoff.vllm._weight_changes import WeightMonitor
from synthetic_layers import create_layer_without_weights

PROMPT = create_prompt(200)


class Worker:
    def __init__(self):
        self.model = torch.nn.Linear(4, 4, bias=False).requires_grad_(False)
        self.reload_weights(0)

    def get_model(self):
        return self.model

    def get_draft_model(self):
        return None

    def reload_weights(self, value, fails=False):
        self.model.weight.fill_(value)
        if fails:
            raise OSError("the checkpoint is truncated")

    def synchronize_device(self):
        return "done"

    def has_incomplete_weight_update(self):
        return False


class EngineCore:
    def __init__(self, start_engine, role):
        self.worker = Worker()
        self.engine = start_engine(role)

    def collective_rpc(self, method, timeout=None, args=()):
        if callable(method):
            return [method(self.worker, *args)]
        return [getattr(self.worker, method)(*args)]

    def reload_weights(self, *arguments):
        self.collective_rpc("reload_weights", args=arguments)


@pytest.fixture
def cores(start_engine):
    return [EngineCore(start_engine, role) for role in ("kv_producer", "kv_consumer")]


def run_handoff(prefill, decode, seed=0):
    prompt = create_prompt(200, seed)
    parameters = run_prefill(prefill.engine, prompt) or {"request_id": "without a ticket"}
    return run_decode(decode.engine, prompt, parameters)


@pytest.mark.parametrize("first_index", [0, 1])
def test_rolling_update(cores, first_index):
    cores[first_index].reload_weights(1)
    assert_computed_locally(run_handoff(*cores))
    cores[1 - first_index].reload_weights(1)
    assert_transferred(run_handoff(*cores, seed=1))
    run_until_empty(*(core.engine for core in cores))


@pytest.mark.parametrize("values", [[0], [1, 2, 0]], ids=["same weights", "rollback"])
def test_original_weights_match_again(cores, values):
    for value in values:
        cores[0].reload_weights(value)
    assert_transferred(run_handoff(*cores))


def test_failed_reload_counts_as_a_change(cores):
    with pytest.raises(OSError, match="truncated"):
        cores[0].reload_weights(1, True)
    assert_computed_locally(run_handoff(*cores))


def test_weights_that_cannot_be_read_match_nothing_after_an_unknown_call(cores):
    for core in cores:
        core.worker.model.layer = create_layer_without_weights()
        assert core.collective_rpc("synchronize_device") == ["done"]
    assert_transferred(run_handoff(*cores))
    for core in cores:
        core.collective_rpc(lambda worker: None)
    assert_computed_locally(run_handoff(*cores, seed=1))


def test_status_query_of_the_rust_frontend_after_a_pause_changes_nothing(cores):
    for core in cores:
        core.worker.model.layer = create_layer_without_weights()
        assert core.collective_rpc("has_incomplete_weight_update") == [False]
    assert_transferred(run_handoff(*cores))


def test_cached_blocks_of_other_weights_are_not_offered(cores):
    prefill, computed_token_counts = cores[0], []
    for value in (0, 0, 1, 1, 0):
        prefill.reload_weights(value)
        response = prefill.engine.submit_request(PROMPT, 1)
        run_until(lambda response=response: response.is_finished, prefill.engine)
        computed_token_counts.append(response.computed_token_count)
    assert computed_token_counts == [200, 8, 200, 8, 200]


def test_older_ticket_is_void(cores):
    prefill, decode = cores
    parameters = run_prefill(prefill.engine, PROMPT)
    prefill.reload_weights(1)
    prefill.engine.run_step()
    assert_computed_locally(run_decode(decode.engine, PROMPT, parameters))


def test_prompt_that_both_weights_have_computed_is_not_offered(cores):
    prefill = cores[0]
    response = prefill.engine.submit_request(PROMPT, 1, {"do_remote_decode": True})
    prefill.reload_weights(1)
    prefill.engine.run_step()
    prefill.reload_weights(0)
    run_until(lambda: response.is_finished, prefill.engine)
    assert response.parameters is None
    run_until_empty(prefill.engine)


def test_load_that_began_with_other_weights_is_not_used(cores):
    prefill, decode = cores
    parameters = run_prefill(prefill.engine, PROMPT)
    response = decode.engine.submit_request(PROMPT, OUTPUT_TOKEN_COUNT, parameters)
    decode.reload_weights(1)
    run_until(lambda: response.is_finished, decode.engine)
    assert_computed_locally(response)
    run_until_empty(prefill.engine, decode.engine)


def test_generation_report_names_the_current_weights(gateway):
    core = EngineCore(gateway.start_engine, "kv_consumer")
    reports = []
    for value in (0, 1, 0):
        core.reload_weights(value)
        request = gateway.dispatch_decode(core.engine, PROMPT, temperature=0)
        reports.append(request.find_report("arrived").generation_report)
    assert reports[0] == reports[2] != reports[1]


def test_change_of_experts_that_other_ranks_use_is_refused():
    core = EngineCore(lambda _: None, "kv_producer")
    WeightMonitor(core, has_shared_experts=True)
    with pytest.raises(ValueError, match="refuses collective_rpc of 'reload_weights'"):
        core.reload_weights(1)
    assert not core.worker.model.weight.any()


@pytest.mark.parametrize("method", ["add_lora", "remove_lora"])
def test_adapter_change_that_bypasses_the_engine_core_is_refused(cores, method):
    setattr(cores[0].worker, method, lambda: True)
    with pytest.raises(ValueError, match=f"refuses collective_rpc of '{method}'"):
        cores[0].collective_rpc(method)
