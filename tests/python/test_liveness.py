import errno
import subprocess
import sys
from pathlib import Path

import pytest

from helpers import (
    TIMEOUT,
    create_destination,
    create_payload,
    hold_gil,
    publish_blocks,
    transfer_blocks,
    wait_until,
    wrap_buffer,
)
from kvhandoff import FallbackError, FleetWatcher, Loader, Source, Tracker

SECRET = "0123456789abcdef0123456789abcdef"


@pytest.fixture
def options():
    with Tracker(secret=SECRET) as tracker:
        yield {"trackers": [tracker.address], "secret": SECRET}


@pytest.fixture
def watcher(options):
    with FleetWatcher(**options) as node:
        yield node


def wait_for_verdict(watcher, verdict):
    wait_until(lambda: [pod.verdict for pod in watcher.get_pods()] == [verdict])
    return watcher.get_pods()[0]


def test_loader_follows_the_trackers_verdict(options, watcher):
    with Loader(**options) as loader:
        with Source(pod="pod/0", host="host/0", service_address="engine:80", **options) as source:
            assert wait_for_verdict(watcher, "healthy").service_addresses == ["engine:80"]
            assert source.is_registered()
            assert watcher.has_quorum()
            wait_until(lambda: loader.check_domain("host/0", "pod/0") is None)
            transfer_blocks(source, loader, wrap_buffer(create_payload()), create_destination())
        assert wait_for_verdict(watcher, "dead").evidence
        wait_until(lambda: loader.check_domain("host/0", "pod/0") == "pod_dead")


def test_decode_pod_has_a_lease_and_is_hidden_from_routers(options, watcher):
    with (
        Loader(watches_decode_pods=True, **options) as loader,
        Source(pod="decode/0", host="host/0", is_decode_pod=True, **options) as source,
    ):
        wait_until(lambda: loader.check_domain("host/0", "decode/0") is None)
        transfer_blocks(source, loader, wrap_buffer(create_payload()), create_destination())
        with Source(pod="pod/0", **options):
            assert wait_for_verdict(watcher, "healthy").pod == "pod/0"


def test_drain_is_announced(options, watcher):
    with Source(pod="pod/0", **options) as source:
        wait_for_verdict(watcher, "healthy")
        source.start_drain()
        assert wait_for_verdict(watcher, "draining").pod == "pod/0"


def test_heartbeats_and_transfers_continue_while_the_gil_is_held(options, watcher):
    with Source(pod="pod/0", **options) as source, Loader(secret=SECRET) as loader:
        incarnation = wait_for_verdict(watcher, "healthy").incarnation
        offer = publish_blocks(source, wrap_buffer(create_payload()))
        load = loader.start_load(offer.ticket, create_destination())
        hold_gil(1.5)
        [pod] = watcher.get_pods()
        assert (pod.verdict, pod.incarnation) == ("healthy", incarnation)
        load.wait(TIMEOUT)


def test_silence_is_detected_while_the_gil_is_held(loader, paused_ticket):
    load = loader.start_load(paused_ticket, create_destination())
    # With this switch interval, no other Python thread runs during the loop.
    switch_interval = sys.getswitchinterval()
    sys.setswitchinterval(100 * TIMEOUT)
    try:
        # 1.5 s, in which a pause of the process counts as one poll.
        for _ in range(150):
            if load.is_done():
                break
            hold_gil(0.01)
        assert load.is_done()
    finally:
        sys.setswitchinterval(switch_interval)
    with pytest.raises(FallbackError, match="silent"):
        load.wait(0)


def test_loader_without_the_secret_reads_nothing(loader):
    with Source(pod="pod/0", secret=SECRET) as source:
        offer = publish_blocks(source, wrap_buffer(create_payload()))
        with pytest.raises(FallbackError, match="connection_failed"):
            loader.start_load(offer.ticket, create_destination()).wait(TIMEOUT)


@pytest.mark.parametrize(
    ("arguments", "error_type", "message"),
    [
        ({"listen_address": "no-port"}, ValueError, "listen_address"),
        ({"claim_timeout": float("nan")}, ValueError, "claim_timeout"),
        ({"claim_timeout": -1}, ValueError, "claim_timeout"),
        ({"rank": 2, "rank_count": 2}, ValueError, "rank"),
        ({"rank": "first"}, TypeError, "rank"),
        ({"trackers": "127.0.0.1:1"}, TypeError, "trackers"),
        ({"transport": "udp"}, ValueError, "transport"),
    ],
)
def test_bad_option_is_named(arguments, error_type, message):
    with pytest.raises(error_type, match=message):
        Source(pod="pod/0", **arguments)


def test_port_in_use_raises_os_error(source):
    with pytest.raises(OSError) as error:
        Source(source.address, pod="pod/1")
    assert error.value.errno == errno.EADDRINUSE


def test_paged_cache_example():
    example = Path(__file__).parents[2] / "examples" / "paged_cache.py"
    output = subprocess.check_output([sys.executable, example], text=True, timeout=60)
    transfer_line, fallback_line = output.splitlines()
    assert transfer_line.startswith("request-1: transfer")
    assert fallback_line.startswith("request-2: local prefill (silent)")
    assert output.count("correct: True") == 2
