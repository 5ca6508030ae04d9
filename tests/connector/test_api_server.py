"""No route presents an aborted request as complete, and no tool runs cut or twice."""

import contextlib
import json
import time

import anthropic
import httpx
import openai
import pytest
from mcp.server.mcpserver import MCPServer
from vllm.v1.engine import FinishReason

from agent_protocol import REPOSITORY
from api_server import TIMEOUT_S, ApiServer, serve_app, write_tokenizer
from synthetic_engine import write_model

ABORT, ERROR, STOP = FinishReason.ABORT, FinishReason.ERROR, FinishReason.STOP
MESSAGES = [{"role": "user", "content": "Hello"}]
CHAT = {"messages": MESSAGES, "max_tokens": 100}
STREAMABLE_REQUESTS = [
    ("/v1/chat/completions", CHAT),
    ("/v1/completions", {"prompt": "Hello"}),
    ("/v1/messages", CHAT),
    ("/v1/responses", {"input": "Hello"}),
    ("/invocations", CHAT),
    ("/inference/v1/generate", {"token_ids": [1], "sampling_params": {}}),
]
REQUESTS = [
    *(
        pytest.param(path, body | {"stream": is_streaming}, id=f"{path}-{is_streaming}")
        for path, body in STREAMABLE_REQUESTS
        for is_streaming in (False, True)
    ),
    pytest.param("/v1/chat/completions/batch", {"messages": [MESSAGES]}, id="batch"),
]
TOOL_REQUEST = {
    "input": "Hello",
    "tools": [{"type": "code_interpreter", "container": {"type": "auto"}}],
    "kv_transfer_params": {"kvhandoff": "dispatch"},
}
ROUTER_PARAMETERS = {"kvhandoff": "handoff", "do_remote_prefill": True}
TOOL_CALL = '<tool_call>{"name": "code_interpreter", "arguments": {"code": "1"}}</tool_call>'


@pytest.fixture(scope="module")
def tokenized_model(tmp_path_factory):
    model = write_model(tmp_path_factory.mktemp("api") / "model")
    write_tokenizer(model)
    return model


@pytest.fixture(scope="module")
def tool_calls():
    return []


@pytest.fixture(scope="module")
def server(tokenized_model, tool_calls):
    async def create_tool_app():
        tools = MCPServer("python", instructions="Runs code.")

        @tools.tool(name="python")
        def run_code(code: str) -> str:
            """Records the call."""
            tool_calls.append(code)
            return "result"

        return tools.sse_app()

    with contextlib.ExitStack() as resources:
        environment = resources.enter_context(pytest.MonkeyPatch.context())
        environment.setenv("VLLM_ENABLE_RESPONSES_API_STORE", "1")
        tool_address, _ = resources.enter_context(serve_app(create_tool_app))
        flags = "--enable-scale-out --enable-auto-tool-choice --tool-call-parser hermes"
        yield ApiServer(tokenized_model, [*flags.split(), "--tool-server", tool_address], resources)


@pytest.fixture
def tool_server(server, tool_calls, monkeypatch):
    """With this variable, vLLM runs tools for other models than gpt-oss too."""
    monkeypatch.setenv("VLLM_USE_EXPERIMENTAL_PARSER_CONTEXT", "1")
    tool_calls.clear()
    return server


def post_request(server, path, body, headers=None):
    body = {"model": "model"} | body
    return httpx.post(
        server.url + path, json=body, headers=headers, timeout=TIMEOUT_S, trust_env=False
    )


def has_error(response):
    """For a stream, the error must be the last event that has an object."""
    if response.status_code != 200:
        return True
    lines = [line.removeprefix("data: ") for line in response.text.splitlines()]
    return bool(json.loads([line for line in lines if line.startswith("{")][-1]).get("error"))


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def get_engine_parameters(server):
    return server.core.requests[0].sampling_params.extra_args["kv_transfer_params"]


@pytest.mark.parametrize(("path", "body"), REQUESTS)
@pytest.mark.parametrize("reason", list(FinishReason))
def test_only_an_abort_or_an_error_fails_a_request(server, path, body, reason):
    server.set_scripts(("text", reason))
    response = post_request(server, path, body)
    assert len(server.core.requests) == 1
    assert has_error(response) == (reason in (ABORT, ERROR))
    if reason == ABORT and not body.get("stream"):
        assert response.status_code == 503


@pytest.mark.parametrize("route", ["responses", "messages"])
def test_official_client_raises_for_a_stream_that_the_api_server_aborts(server, route):
    server.set_scripts(("text", None))
    options = {"api_key": "-", "max_retries": 0, "timeout": TIMEOUT_S}
    if route == "responses":
        client = openai.OpenAI(base_url=server.url + "/v1", **options)
        events = client.responses.create(model="model", input="Hello", stream=True)
    else:
        client = anthropic.Anthropic(base_url=server.url, **options)
        events = client.messages.create(model="model", stream=True, **CHAT)
    with client:
        next(event for event in events if event.type.endswith("delta"))
        server.abort_requests()
        with pytest.raises((openai.APIError, anthropic.APIError), match="aborted the request"):
            list(events)


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize(
    ("reason", "status"), [(STOP, "completed"), (ABORT, "failed"), (ERROR, "failed")]
)
def test_background_response_ends(server, is_streaming, reason, status):
    server.set_scripts(("text", reason))
    response_id = f"resp_{is_streaming}_{reason}"
    body = {"input": "Hello", "background": True, "stream": is_streaming, "request_id": response_id}
    response = post_request(server, "/v1/responses", body)
    url = f"{server.url}/v1/responses/{response_id}"
    wait_until(lambda: httpx.get(url, trust_env=False).json()["status"] != "queued")
    assert httpx.get(url, trust_env=False).json()["status"] == status
    if is_streaming:
        assert has_error(response) == (reason != STOP)
        assert httpx.get(url + "?stream=true", trust_env=False).text == response.text


def test_abort_of_one_sample_ends_the_others(server):
    server.set_scripts(("first", None), ("second", ABORT))
    assert has_error(post_request(server, "/v1/chat/completions", CHAT | {"n": 2, "stream": True}))
    assert not server.core.open_ids


@pytest.mark.parametrize(("path", "body"), STREAMABLE_REQUESTS)
def test_disconnect_still_aborts_the_sequence(server, path, body):
    server.set_scripts(("text", None))
    body = body | {"model": "model", "stream": True}
    with httpx.stream("POST", server.url + path, json=body, trust_env=False) as response:
        next(line for line in response.iter_lines() if server.core.open_ids)
    wait_until(lambda: not server.core.open_ids)


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/completions", {"prompt": "Hello"}),
        ("/v1/chat/completions", CHAT),
        ("/invocations", CHAT),
    ],
)
def test_aborted_beam_search_fails(server, path, body):
    server.set_scripts(("", ABORT))
    assert post_request(server, path, body | {"use_beam_search": True}).status_code == 503


def test_batch_route_runs_no_beam_search(server):
    body = {"messages": [MESSAGES], "use_beam_search": True}
    assert post_request(server, "/v1/chat/completions/batch", body).status_code == 400


def test_aborted_prefill_succeeds_without_a_handoff(server):
    server.set_scripts(("", ABORT))
    body = CHAT | {"max_tokens": 1, "kv_transfer_params": {"do_remote_decode": True}}
    response = post_request(server, "/v1/chat/completions", body)
    assert (response.status_code, response.json()["kv_transfer_params"]) == (200, None)


def test_response_that_a_stop_string_ends_has_the_proof_for_a_gateway(server):
    server.set_scripts(("one, two", None))
    body = {"input": "Hello", "stop": ",", "kv_transfer_params": {"kvhandoff": "dispatch"}}
    response = post_request(server, "/v1/responses", body).json()
    assert (response["status"], response["kv_transfer_params"]) == ("completed", {})


@pytest.mark.parametrize("transfer_config", [None, '{"kv_connector": "ExampleConnector"}'])
def test_instance_without_the_connector_gets_no_hooks(server, transfer_config, monkeypatch):
    from vllm.config import KVTransferConfig

    from kvhandoff.vllm._api_server import has_connector

    assert has_connector(server.config)
    other = transfer_config and KVTransferConfig(kv_role="kv_both", **json.loads(transfer_config))
    monkeypatch.setattr(server.config, "kv_transfer_config", other)
    assert not has_connector(server.config)


def test_tool_runs_once_and_the_connector_is_told(tool_server, tool_calls):
    tool_server.set_scripts((TOOL_CALL, STOP), ("text", STOP))
    assert post_request(tool_server, "/v1/responses", TOOL_REQUEST).json()["status"] == "completed"
    assert tool_calls == ["1"]
    assert get_engine_parameters(tool_server)["has_side_effects"]


@pytest.mark.parametrize(
    "fields", [{"max_tool_calls": 0}, {"tools": [{"type": "function", "name": "python"}]}]
)
def test_request_whose_tools_cannot_run_has_no_side_effects(tool_server, tool_calls, fields):
    tool_server.set_scripts((TOOL_CALL, STOP))
    assert post_request(tool_server, "/v1/responses", TOOL_REQUEST | fields).status_code == 200
    assert not tool_calls
    assert "has_side_effects" not in get_engine_parameters(tool_server)


@pytest.mark.parametrize(("reason", "status"), [(ABORT, 503), (ERROR, 500)])
def test_call_of_a_failed_turn_does_not_run(tool_server, tool_calls, reason, status):
    tool_server.set_scripts((TOOL_CALL, reason), ("text", STOP))
    response = post_request(tool_server, "/v1/responses", TOOL_REQUEST)
    assert (tool_calls, response.status_code) == ([], status)


@pytest.mark.parametrize("reason", [ABORT, ERROR])
def test_failure_after_a_tool_call_is_not_retried(tool_server, tool_calls, reason):
    tool_server.set_scripts(*[(TOOL_CALL, STOP), ("text", reason)] * 3)
    with (
        openai.OpenAI(base_url=tool_server.url + "/v1", api_key="-") as client,
        pytest.raises(openai.APIStatusError, match="after a tool call") as error,
    ):
        client.responses.create(model="model", extra_body=TOOL_REQUEST)
    assert (tool_calls, error.value.status_code) == (["1"], 424)


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize("parameters", [None, ROUTER_PARAMETERS])
def test_tool_request_that_bypasses_the_proxy_is_refused(
    tool_server, tool_calls, parameters, is_streaming
):
    tool_server.set_scripts((TOOL_CALL, STOP), ("text", STOP))
    body = TOOL_REQUEST | {"kv_transfer_params": parameters, "stream": is_streaming}
    response = post_request(tool_server, "/v1/responses", body)
    assert (response.status_code, tool_calls) == (400, [])
    # With such a request, vLLM lets the connector release the handoff.
    assert all(request.abort_immediately for request in tool_server.core.requests)
    assert "NO_PROXY" in response.json()["error"]["message"]


@pytest.mark.parametrize("parameters", [None, ROUTER_PARAMETERS])
def test_tool_runs_for_the_proxy(tool_server, tool_calls, parameters):
    header = "X-KV-No-Retry"
    assert f'"{header}"' in (REPOSITORY / "src/gateway/router_proxy.cpp").read_text()
    tool_server.set_scripts((TOOL_CALL, STOP), ("text", STOP))
    body = TOOL_REQUEST | {"kv_transfer_params": parameters}
    response = post_request(tool_server, "/v1/responses", body, {header: "1"})
    assert (response.status_code, tool_calls) == (200, ["1"])


def test_request_without_a_server_tool_needs_no_proxy(tool_server):
    tool_server.set_scripts(("text", STOP))
    body = {"input": "Hello", "tools": [{"type": "web_search_preview"}]}
    assert post_request(tool_server, "/v1/responses", body).status_code == 200


def test_prefill_runs_no_tool(tool_server, tool_calls):
    tool_server.set_scripts((TOOL_CALL, STOP), ("text", STOP))
    body = TOOL_REQUEST | {"kv_transfer_params": {"do_remote_decode": True}}
    assert post_request(tool_server, "/v1/responses", body).status_code == 200
    assert not tool_calls


@pytest.mark.parametrize(
    ("path", "body", "sequence_count", "expected_counts"),
    [
        ("/v1/chat/completions", CHAT | {"n": 3}, 3, {"sample_count": 3}),
        ("/v1/completions", {"prompt": [[1, 2]]}, 1, {}),
        (
            "/v1/completions",
            {"prompt": [[1, 2], [3, 4, 5]], "n": 2},
            4,
            {"sample_count": 2, "batch_prompt_count": 2, "batch_token_count": 5},
        ),
    ],
)
def test_each_sequence_has_the_size_of_its_dispatch(
    server, path, body, sequence_count, expected_counts
):
    server.set_scripts(*[("text", STOP)] * sequence_count)
    parameters = {"kvhandoff": "dispatch"}
    assert not has_error(post_request(server, path, body | {"kv_transfer_params": parameters}))
    actual = [
        each.sampling_params.extra_args["kv_transfer_params"] for each in server.core.requests
    ]
    assert actual == [parameters | expected_counts] * sequence_count
