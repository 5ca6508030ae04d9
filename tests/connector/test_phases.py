"""Time that a request itself needs, in the API server and in the engine."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import httpx
import pytest
from vllm.connections import HTTPConnection
from vllm.lora.request import LoRARequest
from vllm.sampling_params import StructuredOutputsParams
from vllm.v1.engine import FinishReason

from api_server import TIMEOUT_S, ApiServer, ScriptedCore, serve_app, write_tokenizer
from handoffs import create_prompt, run_for, run_until
from kvhandoff.vllm import _phases
from kvhandoff.vllm._extra_work import AdapterLoads, list_remaining_work
from synthetic_engine import write_model
from test_content_digest import write_adapter


class ReportingCore(ScriptedCore):
    def __init__(self, tokenizer):
        super().__init__(tokenizer)
        self.reports = []
        self.has_report = threading.Event()

    async def call_utility_async(self, method, phases):
        self.reports.append((method, phases))
        self.has_report.set()


@pytest.fixture
def server(tmp_path, resources):
    model = write_model(tmp_path / "model")
    write_tokenizer(model)
    server = ApiServer(model, [], resources, ReportingCore)
    server.set_scripts(("a", FinishReason.STOP))
    return server


def run_request(server, monkeypatch, prepare):
    """The API server awaits `prepare` for the request, before it renders the prompt."""
    renderer = server.engine.renderer
    render = renderer.render_cmpl_async

    async def prepare_and_render(*args, **kwargs):
        await prepare()
        return await render(*args, **kwargs)

    monkeypatch.setattr(renderer, "render_cmpl_async", prepare_and_render)
    body = {"prompt": "Hello", "kv_transfer_params": {"kvhandoff": "dispatch"}}
    url = server.url + "/v1/completions"
    httpx.post(url, json=body, timeout=TIMEOUT_S, trust_env=False).raise_for_status()
    assert not _phases.reporter.activities
    return {phases["dispatch"] for _, phases in server.core.reports}


def test_download_is_reported(server, monkeypatch, resources):
    async def send_after_report(scope, receive, send):
        await asyncio.to_thread(server.core.has_report.wait, TIMEOUT_S)
        await send({"type": "http.response.start", "status": 200})
        await send({"type": "http.response.body"})

    address, _ = resources.enter_context(serve_app(lambda: asyncio.sleep(0, send_after_report)))

    async def download_image():
        connection = HTTPConnection()
        await connection.async_get_bytes(f"http://{address}/image.png")
        await (await connection.get_async_client()).close()

    assert "media_download" in run_request(server, monkeypatch, download_image)


@pytest.mark.parametrize("is_computing", [True, False])
def test_thread_is_reported_only_while_it_computes(server, monkeypatch, is_computing):
    cpu_times = iter(range(10**6))
    monkeypatch.setattr(_phases, "measure_pool_cpu_time", lambda: next(cpu_times) * is_computing)

    async def run_thread():
        with ThreadPoolExecutor(1) as executor:
            timeout_s = TIMEOUT_S if is_computing else 6 * _phases.REPORT_INTERVAL
            await asyncio.wrap_future(executor.submit(server.core.has_report.wait, timeout_s))

    expected = {"preprocessing"} if is_computing else set()
    assert run_request(server, monkeypatch, run_thread) == expected


def test_agent_passes_the_phase_to_its_gateway(gateway):
    engine = gateway.start_engine("kv_consumer")
    getattr(engine, _phases.REPORT_METHOD)({engine.control.create_dispatch(7): "tools"})
    assert engine.control.find_report(7, "phase").name == b"tools"


def test_prefill_waits_for_no_grammar(gateway):
    engine = gateway.start_engine("kv_producer")
    options = {"structured_outputs": StructuredOutputsParams(regex="a+")}
    request = gateway.dispatch_prefill(engine, create_prompt(100), options=options)
    run_until(lambda: request.find_report("computed"), engine)


def test_engine_that_waits_for_a_grammar_is_stalled_only_if_it_runs_no_steps(gateway):
    engine = gateway.start_engine("kv_consumer")
    grammar = StructuredOutputsParams(regex="a+")
    request = gateway.dispatch_decode(engine, create_prompt(100), structured_outputs=grammar)
    gateway.assign_prefill(request, None)
    run_for(1.5, engine)

    def is_stalled():
        engine.control.send_message()
        return engine.control.load.is_stalled

    run_until(lambda: not is_stalled(), engine)
    run_until(is_stalled)


def test_slow_steps_of_a_new_adapter_are_no_lost_time(gateway, start_lora_engine, tmp_path):
    engine = start_lora_engine("kv_producer")

    def measure_lost_us(seed, **inputs):
        prompt = create_prompt(100, seed)
        request = gateway.dispatch_prefill(engine, prompt, options={"inputs": inputs})
        run_until(lambda: request.find_report("computed"), engine)
        return request.find_report("computed").lost_us

    for seed in range(3):
        measure_lost_us(seed)
    adapter = write_adapter(tmp_path / "adapter", 1.0)
    engine.layer_seconds = 0.3
    adapter_lost_us = measure_lost_us(3, lora_request=LoRARequest("a", 1, str(adapter)))
    assert 2 * adapter_lost_us < measure_lost_us(4)


def test_only_uncached_media_are_extra_work():
    features = [
        SimpleNamespace(modality="image", mm_position=SimpleNamespace(offset=offset, length=64))
        for offset in (0, 100)
    ]
    request = SimpleNamespace(mm_features=features, lora_request=None, num_prompt_tokens=200)
    parts = list_remaining_work(request, cached_token_count=64)
    assert [(part.kind, part.unit_count) for part in parts] == [("encoder/image/7", 64)]


def test_adapter_is_loaded_again_after_its_eviction():
    loads = AdapterLoads(SimpleNamespace(max_loras=1, max_cpu_loras=2))

    def list_kinds(adapter_id):
        request = SimpleNamespace(lora_request=SimpleNamespace(lora_int_id=adapter_id))
        return "".join(part.kind for part in loads.record_use(request))

    kinds = [list_kinds(adapter_id) for adapter_id in (1, 1, 2, 1, 3, 2)]
    assert kinds == ["", "", "", "adapter_activation", "", "adapter_read"]
