"""Inspects the sockets of another process, without consuming their bytes."""

import contextlib
import ctypes
import errno
import os
import select
import socket
from collections.abc import Iterator
from pathlib import Path

SYS_PIDFD_GETFD = 438
MAX_QUEUE_BYTES = 64 << 20


def iterate_sockets(pid: int) -> Iterator[socket.socket]:
    """Yields a duplicate of each socket of process `pid`, and closes it before the next."""
    libc = ctypes.CDLL(None, use_errno=True)
    with os.fdopen(os.pidfd_open(pid)) as process:
        for path in Path(f"/proc/{pid}/fd").iterdir():
            descriptor = libc.syscall(SYS_PIDFD_GETFD, process.fileno(), int(path.name), 0)
            if descriptor < 0:
                if ctypes.get_errno() == errno.EBADF:
                    continue  # The process has closed it meanwhile.
                raise OSError(ctypes.get_errno(), f"pidfd_getfd failed for {path}")
            if not Path(f"/proc/self/fd/{descriptor}").is_socket():
                os.close(descriptor)
                continue
            with socket.socket(fileno=descriptor) as duplicate:
                yield duplicate


def peek_largest_receive_queue(pid: int) -> bytes:
    """Returns the unread bytes of the socket of process `pid` that has the most."""
    queues = [b""]
    for duplicate in iterate_sockets(pid):
        with contextlib.suppress(OSError):  # The socket is empty or listening.
            queues.append(duplicate.recv(MAX_QUEUE_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT))
    return max(queues, key=len)


def iterate_connections(pid: int, server_pid: int) -> Iterator[socket.socket]:
    """Like `iterate_sockets`, for the TCP connections to process `server_pid`."""
    server_addresses = {
        duplicate.getsockname()
        for duplicate in iterate_sockets(server_pid)
        if duplicate.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)
    }
    for duplicate in iterate_sockets(pid):
        try:
            peer_address = duplicate.getpeername()
        except OSError:
            continue  # The socket is not connected.
        if peer_address in server_addresses:
            yield duplicate


def is_send_buffer_full(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLOUT)
    return not poller.poll(0)
