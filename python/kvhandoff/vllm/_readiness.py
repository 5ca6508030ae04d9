"""Serves /readyz, because vLLM's /health ignores whether the instance has joined its fleet."""

import contextlib
import http.client
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler

from kvhandoff.vllm._options import Options

SOCKET_TIMEOUT = 2.0
SHUTDOWN_POLL_INTERVAL = 0.2


def is_api_healthy(api_address: str) -> bool:
    with contextlib.suppress(OSError, http.client.HTTPException):
        connection = http.client.HTTPConnection(api_address, timeout=SOCKET_TIMEOUT)
        with contextlib.closing(connection):
            connection.request("GET", "/health")
            return connection.getresponse().status == HTTPStatus.OK
    return False


@contextlib.contextmanager
def serve_readiness(options: Options, is_ready: Callable[[], bool]) -> Iterator[None]:
    """Calls `is_ready` on other threads, but not after the context has exited."""
    assert options.admin_port is not None
    host = options.listen_host.strip("[]")
    port = options.admin_port + options.data_parallel_rank.index

    def get_response(path: str) -> tuple[HTTPStatus, str]:
        if path.partition("?")[0] != "/readyz":
            return HTTPStatus.NOT_FOUND, "the only path is /readyz"
        if not is_ready():
            return HTTPStatus.SERVICE_UNAVAILABLE, "not ready"
        if options.api_address and not is_api_healthy(options.api_address):
            return HTTPStatus.SERVICE_UNAVAILABLE, f"api_address {options.api_address} is unhealthy"
        return HTTPStatus.OK, "ready"

    class Handler(BaseHTTPRequestHandler):
        timeout = SOCKET_TIMEOUT

        def do_GET(self) -> None:
            status, text = get_response(self.path)
            with contextlib.suppress(ConnectionError):  # The probe has timed out.
                self.send_response(status)
                self.send_header("Content-Type", "text/plain; charset=utf-8")
                self.end_headers()
                self.wfile.write(f"{text}\n".encode())

        def log_message(self, *arguments: object) -> None:
            """Probes would add a line each second."""

    class Server(socketserver.ThreadingTCPServer):
        address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        allow_reuse_address = True

    with Server((host, port), Handler) as server:
        threading.Thread(
            target=server.serve_forever, args=[SHUTDOWN_POLL_INTERVAL], daemon=True
        ).start()
        try:
            yield
        finally:
            server.shutdown()
