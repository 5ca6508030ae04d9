"""The messages of proto/kvhandoff/agent.proto, and a gateway's control connection."""

import base64
import contextlib
import queue
import re
import socket
import struct
import subprocess
import threading
from pathlib import Path

from google.protobuf import descriptor_pb2, message_factory

REPOSITORY = Path(__file__).parents[2]
FRAME_HEADER = struct.Struct("<II")
HEARTBEAT_INTERVAL = 0.5


def compile_messages():
    files = ["kvhandoff/agent.proto", "kvhandoff/handshake.proto"]
    command = ["protoc", "--descriptor_set_out=/dev/stdout", *files]
    output = subprocess.check_output(command, cwd=REPOSITORY / "proto")
    classes = message_factory.GetMessages(descriptor_pb2.FileDescriptorSet.FromString(output).file)
    return {name.removeprefix("kvhandoff.proto."): value for name, value in classes.items()}


MESSAGES = compile_messages()
HANDSHAKE_SOURCE = (REPOSITORY / "src/library/net/handshake.cpp").read_text()
PROTOCOL_VERSION = int(re.search(r"kProtocolVersion = (\d+)", HANDSHAKE_SOURCE)[1])


def encode_dispatch(dispatch):
    return base64.urlsafe_b64encode(dispatch.SerializeToString()).decode().rstrip("=")


@contextlib.contextmanager
def edit_dispatch(parameters):
    encoded = base64.urlsafe_b64decode(parameters["kvhandoff"] + "==")
    dispatch = MESSAGES["Dispatch"].FromString(encoded)
    yield dispatch
    parameters["kvhandoff"] = encode_dispatch(dispatch)


class ControlConnection:
    """Collects an agent's messages on a thread. As a gateway does, it is never silent for long."""

    def __init__(self, address):
        host, port = address.split(":")
        self._socket = socket.create_connection((host, int(port)))
        self._write_lock = threading.Lock()
        self._is_closed = threading.Event()
        self._input = self._socket.makefile("rb")
        self._write_frame(MESSAGES["Handshake"](protocol_version=PROTOCOL_VERSION))
        self._read_frame("Handshake")
        message = self._read_frame("AgentMessage")
        self.hello, self.load = message.hello, message.load
        self._reports = []
        self._poll_answers = queue.Queue()
        threading.Thread(target=self._read_messages, daemon=True).start()
        threading.Thread(target=self._send_heartbeats, daemon=True).start()

    def create_dispatch(self, dispatch_id, **fields):
        fields |= {"connection_id": self.hello.connection_id, "dispatch_id": dispatch_id}
        return encode_dispatch(MESSAGES["Dispatch"](**fields))

    def send_message(self, **fields):
        """Returns when the agent has handled it."""
        self._write_frame(MESSAGES["GatewayMessage"](is_poll=True, **fields))
        self._poll_answers.get(timeout=10)

    def find_report(self, dispatch_id, kind):
        """Polls the agent, and returns its latest report of that kind or None."""
        self.send_message(polled_ids=[dispatch_id])
        reports = [report for report in self._reports if report.dispatch_id == dispatch_id]
        return next(
            (getattr(report, kind) for report in reports[::-1] if report.HasField(kind)), None
        )

    def close(self):
        self._is_closed.set()
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        self._socket.close()

    def _write_frame(self, message):
        frame = FRAME_HEADER.pack(message.ByteSize(), 0) + message.SerializeToString()
        with self._write_lock:
            self._socket.sendall(frame)

    def _send_heartbeats(self):
        with contextlib.suppress(OSError):
            while not self._is_closed.wait(HEARTBEAT_INTERVAL):
                self._write_frame(MESSAGES["GatewayMessage"]())

    def _read_frame(self, name):
        size, _ = FRAME_HEADER.unpack(self._input.read(FRAME_HEADER.size))
        return MESSAGES[name].FromString(self._input.read(size))

    def _read_messages(self):
        with self._input, contextlib.suppress(OSError, struct.error):
            while True:
                message = self._read_frame("AgentMessage")
                self._reports += message.reports
                self.load = message.load
                if message.answers_poll:
                    self._poll_answers.put(None)
