import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

from helpers import (
    BLOCK_BYTES,
    TIMEOUT,
    TOTAL_BYTES,
    create_destination,
    create_payload,
    publish_blocks,
    transfer_blocks,
    wait_until,
    wrap_buffer,
)
from kvhandoff import FallbackError


def get_fallback_reason(load):
    with pytest.raises(FallbackError) as error:
        load.wait(TIMEOUT)
    return error.value.reason


@pytest.fixture
def offer(source):
    """An offer of which nothing is published yet."""
    return source.create_offer("request", wrap_buffer(create_payload()))


def test_load_is_done_only_after_the_last_publish(loader, offer):
    destination = bytearray(TOTAL_BYTES)
    load = loader.start_load(offer.ticket, wrap_buffer(destination))
    offer.publish(BLOCK_BYTES)
    with pytest.raises(TimeoutError):
        load.wait(0.02)
    assert not load.is_done()
    assert not offer.is_done()

    offer.publish()
    wait_until(load.is_done)
    load.wait(0)
    assert destination == create_payload()


def test_asyncio_awaits_loads_and_offers(source, loader):
    async def transfer_payload(seed):
        destination = bytearray(TOTAL_BYTES)
        offer = publish_blocks(source, wrap_buffer(create_payload(seed)))
        await loader.start_load(offer.ticket, wrap_buffer(destination))
        return await offer and destination == create_payload(seed)

    async def transfer_all():
        return await asyncio.gather(*map(transfer_payload, range(50)))

    assert asyncio.run(transfer_all()) == [True] * 50


def test_threads_share_a_source_and_a_loader(source, parallel_loader):
    def transfer_payload(seed):
        payload, destination = create_payload(seed), bytearray(TOTAL_BYTES)
        transfer_blocks(source, parallel_loader, wrap_buffer(payload), wrap_buffer(destination))
        return destination == payload

    with ThreadPoolExecutor(8) as executor:
        assert all(executor.map(transfer_payload, range(200)))


def test_cancelled_task_ends_its_load_before_it_returns(loader, offer):
    load = loader.start_load(offer.ticket, create_destination())
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(load, 0.02))
    assert load.is_done()
    assert get_fallback_reason(load) == "cancelled"


def test_cancelled_load_stops_the_producer(loader, offer):
    with loader.start_load(offer.ticket, create_destination()) as load:
        offer.publish(BLOCK_BYTES)
        wait_until(lambda: load.get_progress().received_bytes > 0)
    assert load.is_done()
    assert offer.wait(TIMEOUT) is False
    assert offer.is_cancelled()


def test_exception_in_the_producer_withdraws_the_offer(loader, offer):
    load = loader.start_load(offer.ticket, create_destination())
    with pytest.raises(MemoryError), offer:
        raise MemoryError
    assert get_fallback_reason(load) == "offer_unavailable"
    assert offer.wait(TIMEOUT) is False


def test_fully_published_offer_can_be_cancelled(loader, offer):
    offer.publish()
    offer.cancel()
    assert offer.wait(TIMEOUT) is False
    load = loader.start_load(offer.ticket, create_destination())
    assert get_fallback_reason(load) == "offer_unavailable"


def test_load_timeout_falls_back(loader, offer):
    load = loader.start_load(offer.ticket, create_destination(), timeout=0.05)
    assert get_fallback_reason(load) == "timeout"


def test_changed_source_bytes_fall_back(source, loader):
    payload = bytearray(create_payload())
    offer = publish_blocks(source, wrap_buffer(payload))
    payload[BLOCK_BYTES] ^= 1
    load = loader.start_load(offer.ticket, create_destination())
    assert get_fallback_reason(load) == "checksum_mismatch"


def test_paused_source_falls_back_within_two_seconds(loader, paused_ticket):
    load = loader.start_load(paused_ticket, create_destination())
    wait_until(load.is_done, timeout=2)
    assert get_fallback_reason(load) == "silent"
    assert loader.check_domain(paused_ticket.host, paused_ticket.pod) == "pod_suspected"
