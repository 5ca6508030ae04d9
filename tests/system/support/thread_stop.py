"""Stops one thread of a node, as a hung GPU stops compute while the I/O threads go on."""

from __future__ import annotations

import ctypes
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
WAIT_FOR_ANY_THREAD = 0x40000000  # __WALL


def _call_ptrace(request: int, thread_id: int) -> None:
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, None) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace request {request} on thread {thread_id} failed")


@contextmanager
def stop_thread(pid: int, thread_name: str) -> Iterator[None]:
    (thread_id,) = (
        int(task.name)
        for task in Path(f"/proc/{pid}/task").iterdir()
        if (task / "comm").read_text().strip() == thread_name
    )
    _call_ptrace(PTRACE_SEIZE, thread_id)
    _call_ptrace(PTRACE_INTERRUPT, thread_id)
    os.waitpid(thread_id, WAIT_FOR_ANY_THREAD)
    try:
        yield
    finally:
        _call_ptrace(PTRACE_DETACH, thread_id)
