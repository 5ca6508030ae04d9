"""Tickets from another process, holds, releases and compatibility checks."""

import logging
import pickle
import threading
import time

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
from kvhandoff import FallbackError, Loader, Source, Ticket


def create_ticket(source, **arguments):
    endpoint = pickle.loads(pickle.dumps(source.endpoint))
    return Ticket.create(
        endpoint, "request", block_bytes=BLOCK_BYTES, total_bytes=TOTAL_BYTES, **arguments
    )


def test_load_may_start_before_the_offer_of_a_created_ticket(source, loader):
    ticket = create_ticket(source, content_digest=b"\xff\x00")
    payload, destination = create_payload(), bytearray(TOTAL_BYTES)
    load = loader.start_load(
        Ticket.from_dict(ticket.to_dict()), wrap_buffer(destination), content_digest=b"\xff\x00"
    )
    time.sleep(0.1)
    offer = source.create_offer(ticket, wrap_buffer(payload))
    offer.publish()
    load.wait(TIMEOUT)
    assert destination == payload
    assert offer.wait(TIMEOUT) is True


def test_created_ticket_must_fit_its_source_and_blocks(source):
    with Source(pod="pod/1") as other, pytest.raises(ValueError, match="endpoint"):
        other.create_offer(create_ticket(source), create_destination())
    with pytest.raises(ValueError, match="blocks holds 8 bytes"):
        source.create_offer(create_ticket(source), wrap_buffer(bytes(8)))
    assert source.get_offer_count() == 0


def test_released_offer_is_done_without_a_load(source, loader):
    offer = publish_blocks(source, create_destination())
    loader.release_offer(offer.ticket)
    assert offer.wait(TIMEOUT) is False


def test_release_reaches_the_source_although_its_loader_closes_at_once():
    # With a secret, the decline waits for the handshake.
    secret = "0123456789abcdef"
    with Source(pod="pod/0", secret=secret, claim_timeout=3600) as source:
        offers = [publish_blocks(source, create_destination()) for _ in range(5)]
        for offer in offers:
            with Loader(secret=secret) as loader:
                loader.release_offer(offer.ticket)
        assert [offer.wait(TIMEOUT) for offer in offers] == [False] * 5


def test_close_does_not_wait_long_for_a_paused_source(paused_ticket):
    with Loader() as loader:
        loader.release_offer(paused_ticket)
        closer = threading.Thread(target=loader.close)
        closer.start()
        wait_until(lambda: not closer.is_alive())


def test_held_offer_outlasts_its_claim_timeout_and_is_free_within_3_s_of_the_holder_s_loss():
    with Source(pod="pod/0", claim_timeout=1) as source:
        with Loader() as loader:
            offer = publish_blocks(source, create_destination())
            hold = loader.hold_offer(offer.ticket)
            with pytest.raises(TimeoutError):
                offer.wait(1.3)
        wait_until(offer.is_done, timeout=3)
        assert offer.wait(0) is False
        hold.close()


def test_other_fingerprint_falls_back_and_logs_both_values(caplog):
    with Source(pod="pod/0", fingerprint="model-a") as source:
        offer = publish_blocks(source, create_destination())
        with Loader(fingerprint="model-b") as loader:
            assert loader.check_ticket(offer.ticket) == "fingerprint_mismatch"
            with pytest.raises(FallbackError, match="fingerprint_mismatch") as error:
                loader.start_load(offer.ticket, create_destination()).wait(TIMEOUT)
            assert offer.wait(TIMEOUT) is False
    [record] = [record for record in caplog.records if record.levelno == logging.ERROR]
    for text in (error.value.detail, record.getMessage()):
        assert "model-a" in text
        assert "model-b" in text


def test_other_content_digest_falls_back(source, loader):
    offer = source.create_offer("request", create_destination(), content_digest="prompt-a")
    offer.publish()
    with pytest.raises(FallbackError, match="content_mismatch"):
        loader.start_load(offer.ticket, create_destination(), content_digest="prompt-b").wait()


def test_omitted_rank_is_an_error_in_a_pod_of_several():
    with pytest.raises(ValueError, match="rank is required"):
        Source(pod="pod/0", rank_count=2)


def test_events_and_metrics_describe_a_handoff():
    events = []
    with Source(pod="pod/0", on_event=events.append) as source, Loader() as loader:
        transfer_blocks(source, loader, create_destination(), create_destination())
    assert [event["event"] for event in events] == ["offer", "release"]
    assert events[0].items() >= {"request_id": "request", "bytes": TOTAL_BYTES}.items()
    assert 0 <= time.monotonic() - events[0]["time_ms"] / 1000 < TIMEOUT
    assert source.get_metrics().event_counts["release", "acknowledged"] == 1
    assert loader.get_metrics().byte_counts["transfer_end", ""] == TOTAL_BYTES


def test_handler_may_fail_block_or_close_its_node(loader, caplog):
    may_continue = threading.Event()

    def handle_event(event):
        may_continue.wait(TIMEOUT)
        if event["event"] == "offer":
            raise RuntimeError("from the handler")
        source.close()

    source = Source(pod="pod/0", on_event=handle_event)
    transfer_blocks(source, loader, create_destination(), create_destination())
    may_continue.set()
    wait_until(lambda: "from the handler" in caplog.text and source._native is None)
