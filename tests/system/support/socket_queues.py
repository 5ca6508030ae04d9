"""Reads what waits in the sockets of a paused process, without consuming it."""

import ctypes
import os
import socket
from pathlib import Path

SYS_PIDFD_GETFD = 438
MAX_QUEUE_BYTES = 64 << 20


def peek_largest_receive_queue(pid: int) -> bytes:
    """Returns the unread bytes of the socket of process `pid` that has the most."""
    libc = ctypes.CDLL(None, use_errno=True)
    queues = [b""]
    with os.fdopen(os.pidfd_open(pid)) as process:
        for path in Path(f"/proc/{pid}/fd").iterdir():
            if not os.readlink(path).startswith("socket:"):
                continue
            descriptor = libc.syscall(SYS_PIDFD_GETFD, process.fileno(), int(path.name), 0)
            if descriptor < 0:
                raise OSError(ctypes.get_errno(), f"pidfd_getfd failed for {path}")
            with socket.socket(fileno=descriptor) as copy:
                try:
                    queues.append(copy.recv(MAX_QUEUE_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT))
                except OSError:
                    continue  # The socket is empty or listening.
    return max(queues, key=len)
