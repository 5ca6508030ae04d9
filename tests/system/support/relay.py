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
    has_loads: bool = False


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
        self._links: list[Link] = []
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

    def close_links(self) -> None:
        """Ends the open connections. After a hook dropped payload, their byte counts disagree."""
        for link in self._links:
            link.consumer.shut_down()
            link.source.shut_down()

    def close(self) -> None:
        self.refuse_connections()
        self._listener.close()
        self.close_links()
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
                self._links.append(link)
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
        try:
            for frame in consumer_frames:
                self.handle_consumer_frame(link, frame)
        finally:
            # The caller closes the sockets, whose descriptors another connection can then reuse.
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
        self._pending_lock = threading.Lock()
        super().__init__(listen_address, source_address)

    def remove_hooks(self) -> None:
        self.on_block = forward_block
        self.on_consumer_message = forward_consumer_message

    def handle_consumer_frame(self, link: Link, frame: Frame) -> None:
        message = frame.parse("ConsumerMessage")
        if message.HasField("read"):
            link.has_loads = True
            link.pending_payloads[message.read.read_id] = b""
        if message.HasField("cancel"):
            self._flush_partial_block(link, message.cancel.read_id)
        (self.on_consumer_message if link.has_loads else forward_consumer_message)(link, message)

    def handle_source_frame(self, link: Link, frame: Frame) -> None:
        chunk = frame.parse("SourceMessage").chunk
        with self._pending_lock:
            is_load = chunk.read_id in link.pending_payloads
            if is_load:
                data = link.pending_payloads[chunk.read_id] + frame.payload
                complete_bytes = len(chunk.checksums) * self._block_bytes
                link.pending_payloads[chunk.read_id] = data[complete_bytes:]
        if not is_load:
            link.consumer.send(frame)
            return
        first_index = chunk.offset // self._block_bytes
        for offset, checksum in enumerate(chunk.checksums):
            payload = data[offset * self._block_bytes :][: self._block_bytes]
            index = first_index + offset
            self.on_block(
                link, Block(chunk.read_id, index, chunk.published_bytes, [checksum], payload)
            )

    def _flush_partial_block(self, link: Link, read_id: int) -> None:
        """The source keeps a cancelled offer until the consumer has acknowledged these bytes."""
        with self._pending_lock:
            payload = link.pending_payloads.pop(read_id, b"")
        if payload:
            link.consumer.send(Frame.create("SourceMessage", payload, chunk={"read_id": read_id}))
