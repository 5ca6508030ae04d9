import math
import threading

import pytest

from helpers import create_destination, create_payload, wrap_buffer


@pytest.mark.parametrize("timeout", [math.inf, 1e30])
def test_wait_accepts_a_timeout_beyond_the_platform_limit(source, loader, timeout):
    offer = source.create_offer("request", wrap_buffer(create_payload()))
    load = loader.start_load(offer.ticket, create_destination())
    publisher = threading.Timer(0.1, offer.publish)
    publisher.start()
    try:
        load.wait(timeout)
    finally:
        publisher.join()
    assert load.is_done()
