"""`gateway --backend vllm` as a process, in front of a mock decode instance.

tests/unit/gateway covers its failure handling, and tests/vllm_fleet runs it with real vLLM.
"""

import contextlib
import http.server
import importlib
import json
import signal
import threading
from unittest.mock import ANY

import pytest

from support.client import fetch_text, open_connection
from support.command import wait_for_exit
from support.role_cluster import get_loopback_host
from support.waiting import wait_until

TRACKER_PORT, GATEWAY_PORT = 20_990, 20_991
EVENT = b'data: {"choices":[{"text":"a"}]}\n\n'
DONE_EVENT = b"data: [DONE]\n\n"


class MockEngine(http.server.BaseHTTPRequestHandler):
    """Sends one event, and the rest of its stream once `server.may_finish` is set."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.server.bodies.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.server.run_prefill(self.server.bodies[-1]["kv_transfer_params"]["kvhandoff"])
        self.send_header_for(len(EVENT + DONE_EVENT))
        self.wfile.write(EVENT)
        self.server.may_finish.wait(30)
        self.wfile.write(DONE_EVENT)

    def send_header_for(self, body_bytes):
        self.send_response_only(200)
        self.send_header("Content-Type", "text/event-stream")
        self.send_header("Content-Length", str(body_bytes))
        self.end_headers()


@pytest.fixture
def engine(exit_stack):
    server = exit_stack.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), MockEngine))
    server.bodies, server.may_finish = [], threading.Event()
    threading.Thread(target=server.serve_forever, daemon=True).start()
    exit_stack.callback(server.shutdown)
    exit_stack.callback(server.may_finish.set)
    return server


def start_agent(native, engine):
    """Returns the agent of `engine`, and sets `engine.run_prefill`."""
    options = native.AgentOptions()
    options.api_address = f"127.0.0.1:{engine.server_port}"
    agent = native.DecodeAgent(native.Runtime("tcp", (), native.EventQueue(False)), options, 2)

    def run_prefill(dispatch):
        arrival = native.DecodeArrival()
        arrival.dispatch, arrival.prompt_tokens = dispatch, 1
        request_id = agent.add_request(arrival)
        wait_until(agent.take_commands, "the command to prefill")
        agent.record_first_token(request_id)

    engine.run_prefill = run_prefill
    return agent


@pytest.mark.heavy
def test_gateway_finds_an_instance_and_drains(binary, engine, exit_stack, monkeypatch, tmp_path):
    package_directory = binary.path.parents[1] / "python"
    if not (package_directory / "kvhandoff").is_dir():
        pytest.skip("this build has no Python module")
    monkeypatch.syspath_prepend(package_directory)
    kvhandoff = importlib.import_module("kvhandoff")
    host = get_loopback_host(0)
    tracker_address, url = f"{host}:{TRACKER_PORT}", f"http://{host}:{GATEWAY_PORT}"

    def start_role(role, **flags):
        log_path = tmp_path / f"{role}.log"
        process = binary.start(role, log_path, listen_host=host, trackers=tracker_address, **flags)
        exit_stack.callback(wait_for_exit, process)
        exit_stack.callback(process.send_signal, signal.SIGQUIT)
        return process

    def has_status(path, status):
        with contextlib.suppress(ConnectionRefusedError):
            return fetch_text(url + path)[0] == status

    def is_listener_closed():
        try:
            fetch_text(url + "/health")
        except ConnectionError as error:
            # Closing a listener resets the connections in its backlog.
            return isinstance(error, ConnectionRefusedError)
        return False

    start_role("tracker", port=TRACKER_PORT)
    gateway = start_role("gateway", backend="vllm", port=GATEWAY_PORT, shutdown_delay_ms=500)
    wait_until(lambda: has_status("/health", 200), "/health")
    assert has_status("/readyz", 503)
    advertisement = "decode/0", start_agent(kvhandoff._native, engine).get_address()
    exit_stack.enter_context(
        kvhandoff.Loader(trackers=[tracker_address], advertisement=advertisement)
    )
    wait_until(lambda: has_status("/readyz", 200), "/readyz")

    connection = exit_stack.enter_context(contextlib.closing(open_connection(url)))
    body = {"prompt": "a", "stream": True, "kv_transfer_params": {"tickets": ["forged"]}}
    connection.request("POST", "/v1/completions", json.dumps(body), {"X-Request-Id": "first"})
    response = connection.getresponse()
    assert response.read(len(EVENT)) == EVENT
    assert response.headers["X-KV-Path"] == "local_prefill"
    added_fields = {"kv_transfer_params": {"kvhandoff": ANY, "replay": ""}}
    assert engine.bodies == [body | added_fields]
    metrics = fetch_text(url + "/metrics")[1].splitlines()
    assert {"kvhandoff_open_requests 1", "kvhandoff_connected_workers 1"} <= set(metrics)

    gateway.terminate()
    wait_until(lambda: has_status("/readyz", 503), "/readyz to fail")
    wait_until(is_listener_closed, "the listener to close")
    engine.may_finish.set()
    assert response.read() == DONE_EVENT
    assert gateway.wait(30) == 0
