import contextlib
import ctypes
import gc
import os
from types import SimpleNamespace

# The official package is built for CUDA. Its scheduler also runs on the CPU platform.
os.environ["VLLM_TARGET_DEVICE"] = "cpu"

import pytest
import torch
import vllm.config.model
from vllm.model_executor.models import ModelRegistry

from handoffs import Relay
from kvhandoff.vllm._nodes import NodeContext
from scripted_gateway import ScriptedGateway
from synthetic_engine import Engine, create_config, write_model

torch.set_num_threads(1)


def set_process_affinity(cpus):
    """A new I/O thread may run wherever any thread of its process may."""
    for thread_id in os.listdir("/proc/self/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cpus)


@pytest.fixture(autouse=True)
def share_pauses():
    """Makes every pause of one of the test's threads a pause of all, which the library discounts.

    Otherwise a hypervisor that takes one CPU, or a garbage collection that blocks a relay, would
    make a healthy peer silent.
    """
    cpus = os.sched_getaffinity(0)
    set_process_affinity([ctypes.CDLL(None).sched_getcpu()])
    gc.disable()
    yield
    gc.enable()
    set_process_affinity(cpus)


@pytest.fixture(scope="session")
def model(tmp_path_factory):
    return write_model(tmp_path_factory.mktemp("models") / "model")


@pytest.fixture
def model_registry(monkeypatch):
    """Restores vLLM's global registry of model classes after the test."""
    monkeypatch.setattr(ModelRegistry, "models", ModelRegistry.models.copy())
    monkeypatch.setattr(vllm.config.model, "_REGISTERED_MODEL_CLASS_OVERRIDES", set())
    return ModelRegistry


@pytest.fixture
def resources():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def start_engine(model, resources):
    def start(role, extra_config=None, arguments=None, model=model, **options):
        engine = Engine(create_config(model, role, extra_config, **arguments or {}), **options)
        resources.callback(engine.close)
        return engine

    return start


@pytest.fixture
def prefill(start_engine):
    return start_engine("kv_producer")


@pytest.fixture
def decode(start_engine):
    return start_engine("kv_consumer")


@pytest.fixture
def gateway(start_engine, resources, request, monkeypatch):
    gateway = ScriptedGateway(start_engine, resources)
    create_options = NodeContext.create_source_options

    def create_relayed_options(context, rank, worker_count):
        options = create_options(context, rank, worker_count)
        if rank < worker_count:
            gateway.add_relay(options)
        return options

    if "relay" in request.fixturenames:
        monkeypatch.setattr(NodeContext, "create_source_options", create_relayed_options)
    return gateway


@pytest.fixture
def start_lora_engine(gateway, monkeypatch):
    """The connector takes the executor that loads adapters from vLLM's engine core."""
    executor = SimpleNamespace(add_lora=None, remove_lora=None)
    monkeypatch.setattr("kvhandoff.vllm._identity.find_executor", lambda: executor)
    arguments = {"enable_lora": True, "max_loras": 1, "max_cpu_loras": 2}
    return lambda role: gateway.start_engine(role, arguments=arguments)


@pytest.fixture
def relay(resources):
    return resources.enter_context(contextlib.closing(Relay()))
