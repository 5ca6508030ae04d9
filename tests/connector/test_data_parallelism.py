"""Each data parallel rank is an instance. Those of a model with experts are also one pod."""

import contextlib
import dataclasses
import threading
import time
from unittest import mock

import pytest
import torch
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.request import RequestStatus

import kvhandoff
from agent_protocol import ControlConnection
from handoffs import assert_transferred, create_prompt, run_until, run_until_empty
from kvhandoff.vllm import _ranks
from kvhandoff.vllm._options import DataParallelRank, Options
from synthetic_engine import Engine, create_config

PROMPT = create_prompt(200)
PROGRESS_TIMEOUT = 0.1


@contextlib.contextmanager
def simulate_workers(config, list_fields):
    """`list_fields` returns the options in which another data parallel rank differs."""

    def gather(value):
        own_index, options, _ = value
        size = config.data_parallel_size
        return [
            (index, dataclasses.replace(options, **list_fields(index)), "group")
            for index in (range(size) if size > 1 else [own_index])
        ]

    with mock.patch.object(_ranks, "gather_from_ranks", gather):
        yield


class Deployments:
    def __init__(self, model, resources):
        self._model, self._resources = model, resources
        self._tracker = resources.enter_context(kvhandoff.Tracker())
        self.consumer_addresses = {}
        watcher = kvhandoff.FleetWatcher(
            [self._tracker.address],
            on_consumer=lambda name, address, _: self.consumer_addresses.update({name: address}),
        )
        self._watcher = resources.enter_context(watcher)

    def start_rank(self, role, index, has_experts, progress_timeout=1.5, **engine_options):
        options = {"name": role, "trackers": [self._tracker.address], "api_address": "127.0.0.1:1"}
        options["progress_timeout"] = progress_timeout
        config = create_config(
            self._model, role, options, data_parallel_size=2, tensor_parallel_size=2
        )
        # vLLM does this in each engine core process.
        parallel_config = config.parallel_config
        parallel_config.data_parallel_index = parallel_config.data_parallel_rank_local = index
        if not has_experts:
            parallel_config.reconfigure_for_independent_dp_rank()
        with simulate_workers(parallel_config, lambda _: {}):
            engine = Engine(config, **engine_options)
        self._resources.callback(engine.close)
        return engine

    def list_healthy_pods(self):
        pods = (pod for pod in self._watcher.get_pods() if pod.verdict == "healthy")
        return sorted(pods, key=lambda pod: pod.pod)

    def connect_agents(self, engines):
        """`engines` are two prefill instances, and then any decode instances."""

        def list_addresses():
            pods = self.list_healthy_pods()
            addresses = [address for pod in pods for address in pod.service_addresses if address]
            return addresses + [address for _, address in sorted(self.consumer_addresses.items())]

        run_until(lambda: len(list_addresses()) == len(engines))
        for engine, address in zip(engines, list_addresses(), strict=True):
            engine.control = ControlConnection(address)
            self._resources.callback(engine.control.close)


@pytest.fixture
def deployments(model, resources):
    return Deployments(model, resources)


@pytest.mark.parametrize(
    ("has_experts", "pod_names"),
    [(False, ["kv_producer/dp/0", "kv_producer/dp/1"]), (True, ["kv_producer"])],
    ids=["dense", "experts"],
)
def test_handoffs_between_all_ranks(deployments, gateway, has_experts, pod_names):
    roles = "kv_producer", "kv_consumer"
    engines = [deployments.start_rank(role, i, has_experts) for role in roles for i in range(2)]
    deployments.connect_agents(engines)
    assert [pod.pod for pod in deployments.list_healthy_pods()] == pod_names
    assert sorted(deployments.consumer_addresses) == ["kv_consumer/dp/0", "kv_consumer/dp/1"]
    hellos = [engine.control.hello for engine in engines]
    assert [hello.data_parallel_rank for hello in hellos] == [0, 1, 0, 1]
    assert all(hello.is_data_parallel and bool(hello.step_group) == has_experts for hello in hellos)
    for seed in range(4):
        prefill, decode = engines[seed // 2], engines[2 + seed % 2]
        response = gateway.start_handoff(prefill, decode, create_prompt(200, seed))[1].response
        run_until(lambda response=response: response.is_finished, *engines)
        assert response.has_expected_tokens()
        assert_transferred(response)
    run_until_empty(*engines)


def test_pod_with_experts_is_healthy_only_with_all_ranks(deployments):
    deployments.start_rank("kv_producer", 0, has_experts=True)
    time.sleep(0.5)
    assert not deployments.list_healthy_pods()
    second_rank = deployments.start_rank("kv_producer", 1, has_experts=True)
    run_until(deployments.list_healthy_pods)
    second_rank.close()
    run_until(lambda: not deployments.list_healthy_pods())


def is_stalled(engine):
    worker = engine.ranks[0][0].kv_connector._worker
    return worker._prefill._sender.get_source().is_stalled()


def start_blocked_rank(deployments, **options):
    """Returns a rank that has a request, and whose last step had no tokens."""
    engine = deployments.start_rank("kv_producer", 0, True, PROGRESS_TIMEOUT, **options)
    pool = engine.scheduler.kv_cache_manager.block_pool
    blocks = pool.get_new_blocks(pool.get_num_free_blocks())
    engine.submit_request(PROMPT, 1, {"do_remote_decode": True})
    engine.run_step()
    # The worker's thread extends the timeout. The next step ends a stall from before that.
    for task in engine.ranks[0][0].kv_connector._worker._prefill._tasks:
        task.result()
    engine.run_step()
    pool.free_blocks(blocks)
    return engine


def test_long_dummy_step_is_no_stall_but_an_endless_one_is(deployments):
    engine = start_blocked_rank(deployments)
    start_time = time.monotonic()
    run_until(lambda: not is_stalled(engine))
    run_until(lambda: is_stalled(engine))
    assert time.monotonic() - start_time > 10 * PROGRESS_TIMEOUT


def test_paused_scheduler_gets_no_longer_timeout_for_dummy_steps(deployments):
    engine = deployments.start_rank("kv_producer", 0, True, PROGRESS_TIMEOUT)
    engine.scheduler.set_pause_state(PauseState.PAUSED_ALL)
    engine.submit_request(PROMPT, 1, {"do_remote_decode": True})
    step = engine.scheduler.schedule().kv_connector_metadata.step.prefill
    assert (step.is_paused, step.precedes_dummy_step) == (True, False)


def test_empty_step_after_a_stall_ends_it(deployments):
    """Gateways have cancelled the requests, and send no other while the stall lasts."""
    engine = deployments.start_rank("kv_producer", 0, True, PROGRESS_TIMEOUT)
    response = engine.submit_request(PROMPT, 1, {"do_remote_decode": True})
    worker = engine.ranks[0][0].kv_connector._worker._prefill
    engine.run_step()
    run_until(lambda: is_stalled(engine))
    engine.scheduler.finish_requests(response.request.request_id, RequestStatus.FINISHED_ABORTED)
    # The worker's thread finishes the step's tasks only after the step.
    step_end = threading.Event()
    worker._executor.submit(step_end.wait, 30)
    engine.run_step()
    step_end.set()
    for task in worker._tasks:
        task.result()
    assert not is_stalled(engine)


def test_hung_step_is_a_stall_although_dummy_steps_surround_it(deployments):
    engine = start_blocked_rank(deployments, has_device=True)
    engine.run_step()
    engine.device.pause()
    engine.run_step()
    run_until(lambda: is_stalled(engine), engine, timeout=15 * PROGRESS_TIMEOUT)


def test_draft_model_has_no_cache_slots_between_steps(deployments):
    drafter = mock.Mock(_slot_mapping_buffer=torch.arange(4))
    with mock.patch.object(Engine, "drafter", drafter, create=True):
        start_blocked_rank(deployments)
    assert drafter._slot_mapping_buffer.tolist() == [-1] * 4


@pytest.mark.parametrize(
    ("mode", "local_index", "api_ports", "expected_port", "expected_index"),
    [
        ("internal", 1, [10, 10, 10, 10], 10, 3),
        ("hybrid", 1, [10, 10, 20, 20], 20, 1),
        ("external", 0, [10, 20, 30, 40], 40, 0),
        ("external", 0, [10, 10, 20, 20], 21, 0),
    ],
    ids=["internal", "hybrid", "external", "multi-port"],
)
def test_last_of_four_ranks(model, mode, local_index, api_ports, expected_port, expected_index):
    def list_fields(index):
        return {
            "name": f"n{index}",
            "host": f"h{index}",
            "api_address": f"[::1]:{api_ports[index]}",
        }

    config = create_config(model, "kv_producer", data_parallel_size=4).parallel_config
    config.data_parallel_index, config.data_parallel_rank_local = 3, local_index
    config.data_parallel_hybrid_lb = mode == "hybrid"
    config.data_parallel_external_lb = mode == "external"
    with simulate_workers(config, list_fields):
        options = _ranks.resolve_options(Options(**list_fields(3)), config)
    assert (options.get_pod_name(), options.host) == ("n0", "h0")
    assert options.api_address == f"[::1]:{expected_port}"
    assert options.data_parallel_rank.api_index == expected_index


def test_ranks_have_consecutive_port_ranges():
    ranks = [Options("", port=100, data_parallel_rank=DataParallelRank(index)) for index in (0, 1)]
    addresses = [rank.get_listen_address(offset, 2) for rank in ranks for offset in range(5)]
    assert addresses == [f"127.0.0.1:{port}" for port in range(100, 110)]
