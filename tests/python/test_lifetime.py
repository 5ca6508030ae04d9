import gc
import os
import subprocess
import sys
import weakref
from pathlib import Path

import numpy as np
import pytest

from helpers import TIMEOUT, TOTAL_BYTES, create_destination, wait_until, wrap_buffer
from kvhandoff import FallbackError, Loader, Source


def test_buffers_live_until_their_operations_are_done(source, loader):
    payload, destination = np.ones(TOTAL_BYTES, np.uint8), np.zeros(TOTAL_BYTES, np.uint8)
    references = [weakref.ref(payload), weakref.ref(destination)]
    offer = source.create_offer("request", wrap_buffer(payload))
    load = loader.start_load(offer.ticket, wrap_buffer(destination))
    del payload, destination
    gc.collect()
    assert all(reference() is not None for reference in references)

    offer.publish()
    wait_until(lambda: all(reference() is None for reference in references))
    load.wait(0)


def test_destination_cannot_be_resized_during_a_load(source, loader):
    destination = bytearray(TOTAL_BYTES)
    offer = source.create_offer("request", create_destination())
    with loader.start_load(offer.ticket, wrap_buffer(destination)), pytest.raises(BufferError):
        destination.clear()
    destination.clear()


def test_close_ends_pending_operations(source, loader):
    offer = source.create_offer("request", create_destination())
    load = loader.start_load(offer.ticket, create_destination())
    loader.close()
    source.close()
    with pytest.raises(FallbackError, match="cancelled"):
        load.wait(0)
    assert offer.wait(0) is False
    with pytest.raises(RuntimeError, match="Loader is closed"):
        loader.start_load(offer.ticket, create_destination())


def test_close_frees_threads_and_descriptors():
    # A joined thread of the previous test may still be listed, so thread ids are compared.
    thread_ids = set(os.listdir("/proc/self/task"))
    descriptor_count = len(os.listdir("/proc/self/fd"))
    with (
        Source(pod="pod/0") as source,
        Loader(trackers=[source.address], receive_thread_count=2) as loader,
    ):
        offer = source.create_offer("request", create_destination())
        load = loader.start_load(offer.ticket, create_destination())
    assert load.is_done()
    wait_until(lambda: thread_ids.issuperset(os.listdir("/proc/self/task")))
    assert len(os.listdir("/proc/self/fd")) == descriptor_count


PENDING_OPERATIONS = """
import os, sys, threading, time
from helpers import *
source, loader = kvhandoff.Source(pod="pod/0"), kvhandoff.Loader()
offer = source.create_offer("request", create_destination())
load = loader.start_load(offer.ticket, create_destination())
"""

BUSY_DAEMON_THREADS = """
def transfer_until_closed():
    try:
        while True:
            transfer_blocks(source, loader, create_destination(), create_destination())
    except (RuntimeError, AssertionError, kvhandoff.FallbackError):
        pass
for _ in range(4):
    threading.Thread(target=transfer_until_closed, daemon=True).start()
time.sleep(0.1)
"""

FORKED_CHILD = """
if os.fork() == 0:
    sys.exit()
assert os.wait()[1] == 0
offer.publish()
load.wait(TIMEOUT)
"""


@pytest.mark.parametrize(
    "script", ["", BUSY_DAEMON_THREADS, FORKED_CHILD], ids=["pending", "daemon_threads", "fork"]
)
def test_interpreter_exits_cleanly_without_close(script):
    result = subprocess.run(
        [sys.executable, "-X", "dev", "-c", PENDING_OPERATIONS + script],
        cwd=Path(__file__).parent,
        capture_output=True,
        text=True,
        timeout=TIMEOUT,
    )
    assert (result.returncode, result.stderr) == (0, "")
