"""Relays in front of a real rank, through which a test delays, drops or rewrites its frames."""

import contextlib
import socket
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from support.wire import Address, Frame, FrameSocket


@dataclass
class Link:
    """One relayed connection. `pending_payloads` has each `Read`'s bytes of an incomplete block."""

    consumer: FrameSocket
    source: FrameSocket
    pending_payloads: dict[int, bytes] = field(default_factory=dict)


@dataclass(frozen=True)
class Block:
    """One whole block of a read, as the source sent it."""

    read_id: int
    index: int
    published_bytes: int
    checksums: list[int]
    payload: bytes

    def create_frame(self) -> Frame:
        chunk = {
            "read_id": self.read_id,
            "offset": self.index * len(self.payload),
            "published_bytes": self.published_bytes,
            "checksums": self.checksums,
        }
        return Frame.create("SourceMessage", self.payload, chunk=chunk)


def forward_block(link: Link, block: Block) -> None:
    link.consumer.send(block.create_frame())


def forward_consumer_message(link: Link, message: Any) -> None:
    link.source.send(Frame(message.SerializeToString()))


class Relay:
    """Forwards frames unchanged. The cluster must have no secret."""

    def __init__(self, listen_address: Address, source_address: Address) -> None:
        self.source_address = source_address
        self.links: list[Link] = []
        self._is_flowing = threading.Event()
        self._is_flowing.set()
        self._listener = socket.create_server(listen_address)
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def freeze(self) -> None:
        """Holds every frame of every connection, new ones included, until `resume`."""
        self._is_flowing.clear()

    def wait_until_resumed(self) -> None:
        self._is_flowing.wait()

    def resume(self) -> None:
        self._is_flowing.set()

    def refuse_connections(self) -> None:
        with contextlib.suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self.refuse_connections()
        self._listener.close()
        for link in self.links:
            link.consumer.shut_down()
            link.source.shut_down()
        self.resume()

    def handle_consumer_frame(self, link: Link, frame: Frame) -> None:
        link.source.send(frame)

    def handle_source_frame(self, link: Link, frame: Frame) -> None:
        link.consumer.send(frame)

    def _accept_connections(self) -> None:
        while True:
            try:
                consumer = FrameSocket(self._listener.accept()[0])
            except OSError:
                return
            threading.Thread(target=self._serve_link, args=(consumer,), daemon=True).start()

    def _serve_link(self, consumer: FrameSocket) -> None:
        with contextlib.closing(consumer), contextlib.suppress(ConnectionError):
            link = Link(consumer, FrameSocket.connect(self.source_address, timeout_s=None))
            with contextlib.closing(link.source):
                self.links.append(link)
                self._exchange_frames(link)

    def _exchange_frames(self, link: Link) -> None:
        consumer_frames = self._receive_frames(link.consumer)
        source_frames = self._receive_frames(link.source)
        # The handshake is one frame in each direction, and no hook may write before it ends.
        link.source.send(next(consumer_frames, b""))
        link.consumer.send(next(source_frames, b""))

        def forward_source_frames() -> None:
            for frame in source_frames:
                self.handle_source_frame(link, frame)
            link.consumer.shut_down()

        thread = threading.Thread(target=forward_source_frames, daemon=True)
        thread.start()
        for frame in consumer_frames:
            self.handle_consumer_frame(link, frame)
        link.source.shut_down()
        thread.join()

    def _receive_frames(self, sender: FrameSocket) -> Iterator[Frame]:
        for frame in sender.receive_frames():
            self.wait_until_resumed()
            yield frame
        self.wait_until_resumed()


class DataRelay(Relay):
    """Passes loads through two replaceable hooks, and probes unchanged.

    The trackers therefore see a healthy rank, and only the consumer can detect what a hook does.
    Each load must consist of whole blocks.
    """

    def __init__(self, listen_address: Address, source_address: Address, block_bytes: int) -> None:
        self.on_block: Callable[[Link, Block], None] = forward_block
        self.on_consumer_message: Callable[[Link, Any], None] = forward_consumer_message
        self._block_bytes = block_bytes
        super().__init__(listen_address, source_address)

    def remove_hooks(self) -> None:
        self.on_block = forward_block
        self.on_consumer_message = forward_consumer_message

    def handle_consumer_frame(self, link: Link, frame: Frame) -> None:
        message = frame.parse("ConsumerMessage")
        if message.HasField("read"):
            link.pending_payloads[message.read.read_id] = b""
        if link.pending_payloads:
            self.on_consumer_message(link, message)
        else:
            link.source.send(frame)

    def handle_source_frame(self, link: Link, frame: Frame) -> None:
        chunk = frame.parse("SourceMessage").chunk
        if chunk.read_id not in link.pending_payloads:
            link.consumer.send(frame)
            return
        pending = link.pending_payloads[chunk.read_id] + frame.payload
        first_index = chunk.offset // self._block_bytes
        for index, checksum in enumerate(chunk.checksums, first_index):
            payload, pending = pending[: self._block_bytes], pending[self._block_bytes :]
            self.on_block(
                link, Block(chunk.read_id, index, chunk.published_bytes, [checksum], payload)
            )
        link.pending_payloads[chunk.read_id] = pending
