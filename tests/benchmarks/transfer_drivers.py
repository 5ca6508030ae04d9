"""Moves pages between two processes through kvhandoff, Mooncake or NIXL, for compare_peers.py.

Each driver is one end of a pair. It uses the public Python API of its system, over TCP.
"""

import ctypes
import fcntl
import logging
import os
import socket
import time
from abc import ABC, abstractmethod
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection

import numpy as np
from numpy.typing import NDArray

Pages = NDArray[np.uint64]
PageIndices = NDArray[np.int64]


class Driver(ABC):
    """`pages` has one row for each page. Each row of `handoffs` lists one handoff's pages."""

    def __init__(
        self, pages: Pages, handoffs: PageIndices, peer: Connection, host: str, device: str
    ) -> None:
        self.host, self.device = host, device
        self.pages = pages
        self.page_bytes = pages[0].nbytes
        self.handoffs = handoffs
        self.peer = peer

    @abstractmethod
    def connect(self, is_source: bool) -> None:
        """Does all that an engine does once. It is not timed."""

    @abstractmethod
    def send_handoffs(self) -> None:
        """Returns when the source may reuse the pages."""

    @abstractmethod
    def receive_handoffs(self) -> None: ...


class KvhandoffDriver(Driver):
    def connect(self, is_source: bool) -> None:
        import kvhandoff

        self.cache = kvhandoff.PagedCache([self.pages], page_axis=0)
        secret = "the secret of this benchmark"
        if is_source:
            self.node = kvhandoff.Source(
                pod="pod/0", listen_address=f"{self.host}:0", secret=secret
            )
        else:
            self.node = kvhandoff.Loader(secret=secret)

    def send_handoffs(self) -> None:
        offers = [
            self.node.create_offer(str(index), self.cache.select_pages(handoff.tolist()))
            for index, handoff in enumerate(self.handoffs)
        ]
        self.peer.send([offer.ticket for offer in offers])
        for offer in offers:
            offer.publish()
        for offer in offers:
            offer.wait()

    def receive_handoffs(self) -> None:
        loads = [
            self.node.start_load(ticket, self.cache.select_pages(handoff.tolist()))
            for ticket, handoff in zip(self.peer.recv(), self.handoffs, strict=True)
        ]
        for load in loads:
            load.wait()


class BareDriver(Driver):
    """Blocking calls on four connections, each with a thread and a contiguous quarter of the cache.
    It has no framing and no checksums. With USES_SPLICE, the source cannot take its pages back."""

    CONNECTION_COUNT = 4
    PIPE_BYTES = 1 << 20

    def connect(self, is_source: bool) -> None:
        if is_source:
            with socket.create_server((self.host, 0)) as listener:
                self.peer.send(listener.getsockname())
                self.sockets = [listener.accept()[0] for _ in range(self.CONNECTION_COUNT)]
        else:
            address = self.peer.recv()
            self.sockets = [socket.create_connection(address) for _ in range(self.CONNECTION_COUNT)]
        self.handoffs = np.arange(len(self.pages))
        self.ranges = np.array_split(self.pages.ravel().view(np.uint8), self.CONNECTION_COUNT)
        self.executor = ThreadPoolExecutor(self.CONNECTION_COUNT)

    def send_handoffs(self) -> None:
        send_range = self.splice_range if "USES_SPLICE" in os.environ else socket.socket.sendall
        list(self.executor.map(send_range, self.sockets, self.ranges))
        self.peer.recv()

    def receive_handoffs(self) -> None:
        list(self.executor.map(self.receive_range, self.sockets, self.ranges))
        self.peer.send(None)

    def splice_range(self, connection: socket.socket, memory: NDArray[np.uint8]) -> None:
        read_end, write_end = os.pipe()
        fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, self.PIPE_BYTES)
        vmsplice, address = ctypes.CDLL(None).vmsplice, memory.ctypes.data
        end = address + len(memory)
        while address < end:
            vector = (ctypes.c_size_t * 2)(address, end - address)
            if (piped_bytes := vmsplice(write_end, vector, 1, 0)) <= 0:
                raise OSError("vmsplice failed")
            address += piped_bytes
            while piped_bytes:
                piped_bytes -= os.splice(read_end, connection.fileno(), piped_bytes)
        os.close(read_end)
        os.close(write_end)

    @staticmethod
    def receive_range(connection: socket.socket, memory: NDArray[np.uint8]) -> None:
        while len(memory):
            if not (byte_count := connection.recv_into(memory.data, 0, socket.MSG_WAITALL)):
                raise OSError("the source closed its connection")
            memory = memory[byte_count:]


class ReadingDriver(Driver):
    """The consumer reads batches of addresses, and the source only waits."""

    def get_addresses(self) -> PageIndices:
        return self.pages.ctypes.data + self.handoffs.ravel() * self.page_bytes

    def send_handoffs(self) -> None:
        self.peer.send(self.get_addresses())
        self.peer.recv()

    def receive_handoffs(self) -> None:
        remote_addresses, local_addresses = self.peer.recv(), self.get_addresses()
        pending_batches = []
        batch_page_count = int(os.environ.get("BATCH_PAGE_COUNT", 128))
        for begin in range(0, len(local_addresses), batch_page_count):
            batch = slice(begin, begin + batch_page_count)
            pending_batches.append(
                self.start_batch(local_addresses[batch], remote_addresses[batch])
            )
            if len(pending_batches) == 2:
                self.wait_for_batch(pending_batches.pop(0))
        for pending_batch in pending_batches:
            self.wait_for_batch(pending_batch)
        self.peer.send(None)

    def wait_for_batch(self, batch: object) -> None:
        poll_interval_s = int(os.environ["POLL_INTERVAL_US"]) / 1e6
        while not self.poll_batch(batch):
            if poll_interval_s > 0:
                time.sleep(poll_interval_s)

    @abstractmethod
    def start_batch(
        self, local_addresses: PageIndices, remote_addresses: PageIndices
    ) -> object: ...

    @abstractmethod
    def poll_batch(self, batch: object) -> bool:
        """Returns whether `batch` is complete, and frees it if so."""


class MooncakeDriver(ReadingDriver):
    def connect(self, is_source: bool) -> None:
        os.environ.update(MC_FORCE_TCP="1", MC_TCP_BIND_ADDRESS=self.host, GLOG_minloglevel="3")
        from mooncake.engine import TransferEngine

        self.engine = TransferEngine()
        if self.engine.initialize(self.host, "P2PHANDSHAKE", "tcp", "") != 0:
            raise RuntimeError("Mooncake did not initialize")
        self.engine.register_memory(self.pages.ctypes.data, self.pages.nbytes)
        self.peer.send(f"{self.host}:{self.engine.get_rpc_port()}")
        self.peer_name = self.peer.recv()

    def start_batch(self, local_addresses: PageIndices, remote_addresses: PageIndices) -> object:
        return self.engine.batch_transfer_async_read(
            self.peer_name,
            local_addresses.tolist(),
            remote_addresses.tolist(),
            [self.page_bytes] * len(local_addresses),
        )

    def poll_batch(self, batch: object) -> bool:
        status = self.engine.transfer_check_status(batch)
        if status < 0:
            raise RuntimeError(f"a Mooncake batch ended with status {status}")
        return status == 1


class NixlDriver(ReadingDriver):
    def connect(self, is_source: bool) -> None:
        os.environ.update(UCX_TLS="tcp", UCX_NET_DEVICES=self.device, UCX_TCP_RCVBUF="2M")
        logging.disable(logging.INFO)
        from nixl_cu12._api import nixl_agent, nixl_agent_config

        # The consumer's polls drive its transfers. The source's thread sleeps until an event.
        config = nixl_agent_config(
            enable_prog_thread=is_source,
            prog_thread_delay_us=100_000,
            num_threads=int(os.environ.get("THREAD_COUNT", 0)),
        )
        self.agent = nixl_agent(str(os.getpid()), config)
        self.agent.register_memory([(self.pages.ctypes.data, self.pages.nbytes, 0, "")], "DRAM")
        self.peer.send(self.agent.get_agent_metadata())
        self.peer_name = self.agent.add_remote_agent(self.peer.recv())

    def start_batch(self, local_addresses: PageIndices, remote_addresses: PageIndices) -> object:
        def create_descriptors(addresses: PageIndices) -> object:
            rows = np.zeros((len(addresses), 3), np.uint64)
            rows[:, 0], rows[:, 1] = addresses, self.page_bytes
            return self.agent.get_xfer_descs(rows, "DRAM")

        batch = self.agent.initialize_xfer(
            "READ",
            create_descriptors(local_addresses),
            create_descriptors(remote_addresses),
            self.peer_name,
        )
        self.agent.transfer(batch)
        return batch

    def poll_batch(self, batch: object) -> bool:
        state = self.agent.check_xfer_state(batch)
        if state == "ERR":
            raise RuntimeError("a NIXL batch failed")
        if state == "DONE":
            self.agent.release_xfer_handle(batch)
        return state == "DONE"
