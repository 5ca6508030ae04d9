"""The stall bound with the library alone and default options."""

import queue
import time

import pytest

from helpers import TIMEOUT, create_destination, create_payload, wait_until, wrap_buffer
from kvhandoff import FallbackError, FleetWatcher, Source, Tracker


def test_engine_that_never_publishes_causes_a_fallback_within_2_s(source, loader):
    offer = source.create_offer("request", create_destination())
    load = loader.start_load(offer.ticket, create_destination())
    wait_until(load.is_done, timeout=2)
    with pytest.raises(FallbackError, match="stalled"):
        load.wait(0)
    assert loader.check_domain(offer.ticket.host, offer.ticket.pod) == "pod_suspected"


def test_load_waits_while_the_engine_reports_progress_on_other_work(source, loader):
    payload, destination = create_payload(), bytearray(len(create_payload()))
    offer = source.create_offer("request", wrap_buffer(payload))
    load = loader.start_load(offer.ticket, wrap_buffer(destination))
    for _ in range(11):
        time.sleep(0.2)
        source.report_progress()
    progress = load.get_progress()
    assert (progress.received_bytes, progress.total_bytes) == (0, len(payload))
    offer.publish()
    load.wait(TIMEOUT)
    assert destination == payload
    assert load.get_progress() is None


def test_router_sees_a_hung_engine_that_has_no_offer_within_2_s():
    statuses = queue.Queue()
    with (
        Tracker() as tracker,
        Source(pod="pod/0", trackers=[tracker.address]) as source,
        FleetWatcher([tracker.address], on_pod=statuses.put) as watcher,
    ):
        while statuses.get(timeout=TIMEOUT).verdict != "healthy":
            pass
        source.set_pending_work(True)
        wait_until(lambda: not statuses.empty() and statuses.get().ranks[0].is_stalled, timeout=2)
        assert source.is_stalled()
        source.report_progress()
        wait_until(lambda: not watcher.get_pods()[0].ranks[0].is_stalled)
