"""The /readyz of `admin_port`."""

import http.client
import http.server
import secrets
import socket
import threading
import time
from http import HTTPStatus

import pytest

import kvhandoff

ROLES = ["kv_producer", "kv_consumer"]


class HealthyApi(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(HTTPStatus.OK if self.path == "/health" else HTTPStatus.NOT_FOUND)
        self.end_headers()


def reserve_port(resources):
    """Nothing listens on it, and only a socket with SO_REUSEADDR that names it can bind it."""
    reservation = resources.enter_context(socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation.getsockname()[1]


def fetch_readiness(port):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    try:
        connection.request("GET", "/readyz")
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def wait_for_readiness_text(port, text):
    deadline = time.monotonic() + 30
    while not (response := fetch_readiness(port))[1].startswith(text):
        assert time.monotonic() < deadline, response
        time.sleep(0.02)
    return response[0]


@pytest.fixture
def start_instance(start_engine, resources, tmp_path):
    """Returns the engine and its `admin_port`. The tracker has the secret of the first line."""
    secret = secrets.token_hex(32)
    tracker = resources.enter_context(kvhandoff.Tracker(secret=secret))
    api = resources.enter_context(http.server.HTTPServer(("127.0.0.1", 0), HealthyApi))
    threading.Thread(target=api.serve_forever, args=[0.01], daemon=True).start()
    resources.callback(api.shutdown)

    rotation_text = f"{secret} \n{secrets.token_hex(32)}\n"

    def start(role, secret_text=rotation_text, api_port=api.server_port):
        port = reserve_port(resources)
        secret_file = tmp_path / f"{port}.secret"
        secret_file.write_text(secret_text)
        options = {
            "name": f"instance-{port}",
            "trackers": [tracker.address],
            "secret_file": str(secret_file),
            "api_address": f"127.0.0.1:{api_port}",
            "admin_port": port,
        }
        return start_engine(role, options), port

    return start


@pytest.mark.parametrize("role", ROLES)
def test_instance_with_a_wrong_secret_is_not_ready(start_instance, role):
    _, wrong_port = start_instance(role, secret_text=secrets.token_hex(32))
    _, port = start_instance(role)
    assert wait_for_readiness_text(port, "ready") == HTTPStatus.OK
    assert fetch_readiness(wrong_port) == (HTTPStatus.SERVICE_UNAVAILABLE, "not ready\n")


@pytest.mark.parametrize("role", ROLES)
def test_instance_with_a_wrong_api_address_is_not_ready(start_instance, resources, role):
    _, port = start_instance(role, api_port=reserve_port(resources))
    assert wait_for_readiness_text(port, "api_address") == HTTPStatus.SERVICE_UNAVAILABLE


def test_instance_that_drains_is_not_ready(start_instance):
    engine, port = start_instance("kv_consumer")
    wait_for_readiness_text(port, "ready")
    engine.shutdown_state = "shutting down"
    assert fetch_readiness(port)[0] == HTTPStatus.SERVICE_UNAVAILABLE
