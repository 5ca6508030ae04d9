"""The framing of library/net/channel.h and the messages of proto/, for relays and mock peers."""

import contextlib
import ctypes
import errno
import functools
import hmac
import socket
import struct
import subprocess
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from google.protobuf import descriptor_pb2, message_factory

Address = tuple[str, int]

PROTO_DIRECTORY = Path(__file__).parents[3] / "proto"
PROTOCOL_VERSION = 3
FRAME_HEADER = struct.Struct("<II")
NONCE = b"0123456789abcdef"
MOCK_TIMEOUT_S = 20


@functools.cache
def _load_message_types() -> Any:
    files = [f"kvhandoff/{name}.proto" for name in ("handshake", "liveness", "transfer")]
    descriptors = subprocess.check_output(
        ["protoc", "--descriptor_set_out=/dev/stdout", *files], cwd=PROTO_DIRECTORY
    )
    return message_factory.GetMessages(
        descriptor_pb2.FileDescriptorSet.FromString(descriptors).file
    )


def create_message(type_name: str, **fields: object) -> Any:
    return _load_message_types()[f"kvhandoff.proto.{type_name}"](**fields)


def parse_address(text: str) -> Address:
    host, _, port = text.rpartition(":")
    return host, int(port)


@dataclass(frozen=True)
class Frame:
    message: bytes
    payload: bytes = b""

    @classmethod
    def create(cls, type_name: str, payload: bytes = b"", **fields: object) -> "Frame":
        return cls(create_message(type_name, **fields).SerializeToString(), payload)

    def parse(self, type_name: str) -> Any:
        return create_message(type_name).FromString(self.message)

    def encode(self) -> bytes:
        return FRAME_HEADER.pack(len(self.message), len(self.payload)) + self.message + self.payload


class FrameSocket:
    """One thread receives, and any thread sends."""

    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket = connection
        self._send_lock = threading.Lock()

    @classmethod
    def connect(cls, address: Address, timeout_s: float | None = MOCK_TIMEOUT_S) -> "FrameSocket":
        return cls(socket.create_connection(address, timeout_s))

    def send_handshake(self, secret: bytes = b"") -> None:
        """Performs the client's side. It does not verify the server's proof."""
        nonce = NONCE if secret else b""
        proofs = [hmac.digest(secret, b"greeting" + nonce, "sha256")] if secret else []
        fields = {"protocol_version": PROTOCOL_VERSION, "nonce": nonce, "greeting_proofs": proofs}
        self.send(Frame.create("Handshake", b"", **fields))
        greeting = next(self.receive_frames()).parse("Handshake")
        if secret:
            proof = hmac.digest(secret, b"client" + nonce + greeting.nonce, "sha256")
            self.send(Frame.create("Handshake", proof=proof))

    def send(self, data: Frame | bytes) -> None:
        """Ignores a closed connection, which `receive_frames` reports."""
        with self._send_lock, contextlib.suppress(OSError):
            self._socket.sendall(data.encode() if isinstance(data, Frame) else data)

    def receive_frames(self) -> Iterator[Frame]:
        """Yields frames until the connection ends. The last payload may be truncated."""
        while len(header := self._receive(FRAME_HEADER.size)) == FRAME_HEADER.size:
            message_bytes, payload_bytes = FRAME_HEADER.unpack(header)
            if len(message := self._receive(message_bytes)) == message_bytes:
                yield Frame(message, self._receive(payload_bytes))

    def shut_down(self) -> None:
        """Sends a FIN and wakes the receiving thread."""
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def reset(self) -> None:
        """Sends a RST and wakes the receiving thread."""
        # Linux aborts a TCP connection on connect(AF_UNSPEC), even while another thread reads it.
        unspecified_address = bytes(16)
        ctypes.CDLL(None).connect(self._socket.fileno(), unspecified_address, 16)

    def close(self) -> None:
        self._socket.close()

    def _receive(self, byte_count: int) -> bytes:
        data = bytearray()
        try:
            while len(data) < byte_count and (part := self._socket.recv(byte_count - len(data))):
                data += part
        except OSError as error:
            # After `reset`, only the first call gets ECONNRESET, and that may be a `send`.
            if not isinstance(error, ConnectionError) and error.errno != errno.ENOTCONN:
                raise
        return bytes(data)
