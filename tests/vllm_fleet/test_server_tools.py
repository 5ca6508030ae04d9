"""A tool that vLLM's API server runs for a request never runs twice."""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
import uvicorn
from mcp.server.mcpserver import MCPServer

from harness.engine import MODEL, download_model
from harness.faults import apply_fault, wait_for_request
from harness.fleet import Fleet, FleetOptions
from harness.processes import wait_until

TIMEOUT_S = 120
# During a call the engine has no request, which must not count as a hang of the API server.
TOOL_SECONDS = 4
TOOL_CALL = '<tool_call>{"name": "code_interpreter", "arguments": {"code": "1"}}</tool_call>'
# The grammar makes each turn a call, so the second turn runs while the tool has run once.
TOOL_REQUEST = {
    "input": "Call the tool.",
    "tools": [{"type": "code_interpreter", "container": {"type": "auto"}}],
    "max_tool_calls": 1,
    "structured_outputs": {"choice": [TOOL_CALL]},
}


@pytest.fixture(scope="module")
def tool_server():
    """Yields the address of an MCP server, and the list of its calls."""
    tools, calls = MCPServer("python", instructions="Runs code."), []

    @tools.tool(name="python")
    def run_code(code: str) -> str:
        """Records the call."""
        calls.append(code)
        time.sleep(TOOL_SECONDS)
        return "result"

    config = uvicorn.Config(tools.sse_app(), log_config=None, timeout_graceful_shutdown=1)
    server = uvicorn.Server(config)
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as executor:
        executor.submit(server.run, [listener])
        yield f"127.0.0.1:{listener.getsockname()[1]}", calls
        server.should_exit = True


@pytest.fixture(scope="module")
def fleet(tmp_path_factory, tool_server):
    download_model()
    flags = ["--enable-auto-tool-choice", "--tool-call-parser=hermes"]
    flags += ["--tool-server", tool_server[0]]
    options = FleetOptions(
        tmp_path_factory.mktemp("tools"),
        prefill_count=1,
        decode_count=2,
        dtype="float32",
        prefill_flags=flags,
        decode_flags=flags,
        environment={"VLLM_SERVER_DEV_MODE": "1", "VLLM_USE_EXPERIMENTAL_PARSER_CONTEXT": "1"},
    )
    with contextlib.ExitStack() as stack:
        fleet = Fleet(options, stack)
        fleet.wait_until_ready()
        yield fleet


def create_tool_response(url):
    """The client keeps its default retries."""
    with openai.OpenAI(base_url=url + "/v1", api_key="-", timeout=TIMEOUT_S) as client:
        return client.responses.create(model=MODEL, extra_body=TOOL_REQUEST)


def test_slow_tool_runs_once(fleet, gateway_url, tool_server):
    (calls := tool_server[1]).clear()
    assert create_tool_response(gateway_url).output[0].type == "mcp_call"
    assert calls == ["1"]
    phases = [event["reason"] for event in fleet.read_events() if event["event"] == "phase"]
    assert "tools" in phases


def test_request_waits_for_an_instance_that_pauses_during_the_call(fleet, gateway_url, tool_server):
    """The gateway replaces its control connection before the second turn."""
    (calls := tool_server[1]).clear()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(create_tool_response, gateway_url)
        engine = wait_for_request(fleet.decode_engines)
        wait_until(lambda: calls, "the tool call")
        with apply_fault(fleet, engine, "pause"):
            time.sleep(2)
        assert future.result().output[0].type == "mcp_call"
    assert calls == ["1"]


@pytest.mark.parametrize("uses_proxy", [False, True])
def test_tool_runs_behind_another_router_only_with_the_proxy(fleet, tool_server, uses_proxy):
    """Without the proxy, the router would answer a crash with 502, which the client retries."""
    pytest.importorskip("vllm_router")
    (calls := tool_server[1]).clear()
    with (
        fleet.run_proxy(1) as proxy_url,
        fleet.run_router(["--disable-retries"], proxy_url if uses_proxy else "") as url,
    ):
        if uses_proxy:
            assert create_tool_response(url).output[0].type == "mcp_call"
        else:
            with pytest.raises(openai.BadRequestError, match="NO_PROXY"):
                create_tool_response(url)
    assert calls == ["1"] * uses_proxy


@pytest.mark.parametrize("fault", ["abort", "kill"])
def test_tool_does_not_run_again_after_a_fault(fleet, gateway_url, tool_server, fault):
    (calls := tool_server[1]).clear()
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as faults:
        future = executor.submit(create_tool_response, gateway_url)
        engine = wait_for_request(fleet.decode_engines)
        wait_until(lambda: calls, "the tool call")
        wait_until(lambda: not engine.count_scheduled_requests(), "the end of the first turn")
        wait_until(engine.count_scheduled_requests, "the second turn")
        if fault == "abort":
            engine.abort_requests()
        else:
            faults.enter_context(apply_fault(fleet, engine, fault))
        error = future.exception()
    fleet.wait_until_ready()
    assert calls == ["1"]
    assert error.status_code == 424
