"""Loads of a created ticket whose offer is late or never comes."""

import pickle
import time

import pytest

from helpers import (
    BLOCK_BYTES,
    TIMEOUT,
    TOTAL_BYTES,
    create_destination,
    create_payload,
    wait_until,
    wrap_buffer,
)
from kvhandoff import FallbackError, Source, Ticket


def create_ticket(source):
    endpoint = pickle.loads(pickle.dumps(source.endpoint))
    return Ticket.create(endpoint, "request", block_bytes=BLOCK_BYTES, total_bytes=TOTAL_BYTES)


def report_progress_until_done(source, load, duration):
    deadline = time.monotonic() + duration
    while not load.is_done() and time.monotonic() < deadline:
        source.report_progress()
        time.sleep(0.01)


def assert_offer_unavailable(source, load, duration):
    wait_until(lambda: source.report_progress() or load.is_done(), timeout=duration)
    with pytest.raises(FallbackError, match="offer_unavailable"):
        load.wait(TIMEOUT)


def test_load_without_an_offer_falls_back_within_2_s_while_the_engine_works(source, loader):
    load = loader.start_load(create_ticket(source), create_destination())
    assert_offer_unavailable(source, load, duration=2)


def test_restarted_source_refuses_the_ticket_without_waiting_for_offer_timeout(loader):
    with Source(pod="pod/0") as previous_source:
        ticket = Ticket.from_dict(create_ticket(previous_source).to_dict())
    with Source(previous_source.address, pod="pod/0", offer_timeout=60) as source:
        load = loader.start_load(ticket, create_destination())
        assert_offer_unavailable(source, load, duration=1)
        offer = source.create_offer(ticket, create_destination())
        offer.publish()
        assert offer.wait(TIMEOUT) is False


def test_raised_offer_timeout_keeps_the_load_of_a_queued_request(loader):
    with Source(pod="pod/0", offer_timeout=60) as source:
        ticket, payload, destination = (
            create_ticket(source),
            create_payload(),
            bytearray(TOTAL_BYTES),
        )
        load = loader.start_load(ticket, wrap_buffer(destination))
        report_progress_until_done(source, load, duration=2.2)
        offer = source.create_offer(ticket, wrap_buffer(payload))
        offer.publish()
        load.wait(TIMEOUT)
        assert destination == payload
