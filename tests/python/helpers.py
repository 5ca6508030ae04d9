import ctypes
import random
import time

import kvhandoff

BLOCK_BYTES = 65536
TOTAL_BYTES = 10 * BLOCK_BYTES + 123
TIMEOUT = 10


def create_loader(**options):
    """Returns a loader that no scheduling delay makes fall back, for tests of other behavior."""
    return kvhandoff.Loader(silence_timeout=TIMEOUT, stall_timeout=TIMEOUT, **options)


def create_payload(seed=0):
    return random.Random(seed).randbytes(TOTAL_BYTES)


def wrap_buffer(buffer):
    return kvhandoff.Blocks.from_buffer(buffer, BLOCK_BYTES)


def create_destination():
    return wrap_buffer(bytearray(TOTAL_BYTES))


def publish_blocks(source, blocks):
    offer = source.create_offer("request", blocks)
    offer.publish()
    return offer


def transfer_blocks(source, loader, blocks, destination):
    offer = publish_blocks(source, blocks)
    loader.start_load(offer.ticket, destination).wait(TIMEOUT)
    assert offer.wait(TIMEOUT) is True


def wait_until(condition, timeout=TIMEOUT):
    """Fails after `timeout` seconds, not counting pauses of this thread beyond 20 ms each."""
    poll_time = time.monotonic()
    while not condition():
        assert timeout > 0
        time.sleep(0.005)
        previous_time, poll_time = poll_time, time.monotonic()
        timeout -= min(poll_time - previous_time, 0.02)


def hold_gil(seconds):
    ctypes.PyDLL(None).usleep(int(seconds * 1e6))
