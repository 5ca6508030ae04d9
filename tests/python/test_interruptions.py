"""Every way in which Python can leave a call: cancellation, signal handlers and finalizers."""

import asyncio
import contextlib
import gc
import itertools
import signal
import subprocess
import sys
import threading
import weakref
from pathlib import Path

import numpy as np
import pytest

import kvhandoff
from helpers import (
    BLOCK_BYTES,
    TIMEOUT,
    TOTAL_BYTES,
    create_destination,
    create_loader,
    create_payload,
    publish_blocks,
    transfer_blocks,
    wait_until,
    wrap_buffer,
)
from kvhandoff import FallbackError, Source

PACKAGE_DIRECTORY = str(Path(kvhandoff.__file__).parent)


class HandlerError(Exception):
    pass


def raise_handler_error(*_):
    raise HandlerError


@pytest.fixture
def source():
    """The loads of its unpublished offers end only if they are cancelled."""
    with Source(pod="pod/0", progress_timeout=600) as node:
        yield node


@pytest.fixture
def loader():
    with create_loader() as node:
        yield node


@pytest.fixture
def offer(source):
    return source.create_offer("request", wrap_buffer(create_payload()))


@contextlib.contextmanager
def install_signal_handler(handler):
    previous_handler = signal.signal(signal.SIGUSR1, handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)


@contextlib.contextmanager
def inject_handler(point_index, handler, paths=(PACKAGE_DIRECTORY,)):
    """Runs `handler` at one of the points under `paths` at which a signal handler could run.

    Those are the start of a Python function and the return from a native one. Yields a list that
    is not empty if that point was reached.
    """
    point_indices, reached_events = itertools.count(), []

    def handle_profile_event(frame, event, _):
        is_point = event in ("call", "c_return")
        is_point = is_point and frame.f_code.co_filename.startswith(paths)
        if is_point and next(point_indices) == point_index:
            reached_events.append(event)
            handler()

    sys.setprofile(handle_profile_event)
    try:
        yield reached_events
    finally:
        sys.setprofile(None)


def count_running_loads(loader):
    counts = loader.get_metrics().event_counts
    end_count = sum(counts[key] for key in counts if key[0] in ("abandon", "transfer_end"))
    return counts.get(("transfer_start", ""), 0) - end_count


def assert_cancelled(load):
    assert load.is_done()
    with pytest.raises(FallbackError, match="cancelled"):
        load.wait(0)


def is_sleeping(thread):
    status = Path(f"/proc/self/task/{thread.native_id}/status").read_text()
    return "State:\tS" in status and "SigPnd:\t0000000000000000" in status


def test_signals_to_the_threads_of_a_node_do_not_end_them(source, loader):
    threads = [thread for thread in threading.enumerate() if thread.name.startswith("kvhandoff")]
    assert len(threads) >= 4
    with install_signal_handler(lambda *_: None):
        for thread in threads * 5:
            wait_until(lambda thread=thread: is_sleeping(thread))
            signal.pthread_kill(thread.ident, signal.SIGUSR1)
        wait_until(lambda: all(map(is_sleeping, threads)))
    assert all(thread.is_alive() for thread in threads)
    transfer_blocks(source, loader, create_destination(), create_destination())


async def expire_wait_for(load):
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(load, 0)


async def cancel_gather(load):
    future = asyncio.gather(load)
    future.cancel()
    with pytest.raises(asyncio.CancelledError):
        await future


async def cancel_awaiting_task(load):
    async def await_load():
        await load

    task = asyncio.create_task(await_load())
    await asyncio.sleep(0)
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task


async def close_awaiting_coroutine(load):
    async def await_load():
        await load

    coroutine = await_load()
    coroutine.send(None)
    coroutine.close()


@pytest.mark.parametrize(
    "abandon_load", [expire_wait_for, cancel_gather, cancel_awaiting_task, close_awaiting_coroutine]
)
def test_abandoned_await_ends_the_load(loader, offer, abandon_load):
    load = loader.start_load(offer.ticket, create_destination())
    asyncio.run(abandon_load(load))
    assert_cancelled(load)


def test_several_tasks_can_wait_for_one_load(loader, offer):
    async def await_load(load):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(asyncio.shield(load), 0)
        tasks = [asyncio.ensure_future(load) for _ in range(2)]
        await asyncio.sleep(0)
        offer.publish()
        return await asyncio.gather(*tasks)

    destination = bytearray(TOTAL_BYTES)
    load = loader.start_load(offer.ticket, wrap_buffer(destination))
    assert asyncio.run(await_load(load)) == [None, None]
    assert destination == create_payload()


def test_exception_at_any_point_of_start_load_leaves_no_load_running(source, loader):
    for point_index in itertools.count():
        offer = source.create_offer("request", create_destination())
        destination = np.zeros(TOTAL_BYTES, np.uint8)
        reference, blocks = weakref.ref(destination), wrap_buffer(destination)
        try:
            with inject_handler(point_index, raise_handler_error):
                load = loader.start_load(offer.ticket, blocks)
            break
        except HandlerError:
            assert count_running_loads(loader) == 0, point_index
        del destination, blocks
        gc.collect()
        wait_until(lambda reference=reference: reference() is None)
    assert loader.get_metrics().event_counts["abandon", "cancelled"] > 0
    offer.publish()
    load.wait(TIMEOUT)


def test_exception_at_any_point_of_create_offer_leaves_no_offer_open(source, loader):
    blocks = create_destination()
    for point_index in itertools.count():
        try:
            with inject_handler(point_index, raise_handler_error):
                offer = source.create_offer("request", blocks)
            break
        except HandlerError:
            wait_until(lambda: source.get_offer_count() == 0)
    assert source.get_metrics().event_counts["release", "unread"] > 0
    offer.cancel()
    assert offer.wait(TIMEOUT) is False


def test_exception_at_any_point_of_wait_ends_the_load(source, loader):
    for point_index in itertools.count():
        offer = source.create_offer("request", create_destination())
        load = loader.start_load(offer.ticket, create_destination())
        try:
            with inject_handler(point_index, raise_handler_error):
                load.wait(0)
        except HandlerError:
            assert_cancelled(load)
        except TimeoutError:
            break
    assert point_index > 1
    assert not load.is_done()


def enter_and_exit(load):
    with load:
        pass


def start_awaiting(load):
    async def await_load():
        await load

    # The first step ends when the load suspends the coroutine.
    coroutine = await_load()
    coroutine.send(None)
    return coroutine


def throw_cancellation(load):
    with contextlib.suppress(asyncio.CancelledError):
        load.throw(asyncio.CancelledError())


@pytest.mark.parametrize(
    "use_load",
    [
        enter_and_exit,
        start_awaiting,
        throw_cancellation,
        pytest.param(lambda load: load.send(None), id="send"),
        pytest.param(lambda load: load.close(), id="close"),
        pytest.param(lambda load: load.cancel(), id="cancel"),
    ],
)
def test_exception_at_any_point_of_another_method_ends_the_load(source, loader, use_load):
    async def count_points():
        for point_index in itertools.count():
            offer = source.create_offer("request", create_destination())
            with loader.start_load(offer.ticket, create_destination()) as load:
                try:
                    with inject_handler(point_index, raise_handler_error):
                        result = use_load(load)
                except HandlerError:
                    assert_cancelled(load)
                    continue
            del result
            return point_index

    assert asyncio.run(count_points()) > 0


def test_timeout_error_of_a_handler_ends_the_load(loader, offer):
    def raise_timeout_error():
        raise TimeoutError

    load = loader.start_load(offer.ticket, create_destination())
    with pytest.raises(TimeoutError), inject_handler(0, raise_timeout_error):
        load.wait(TIMEOUT)
    assert_cancelled(load)


def test_dropped_load_is_cancelled(loader, offer):
    with pytest.warns(RuntimeWarning, match="Load was garbage-collected"):
        loader.start_load(offer.ticket, create_destination())
    assert loader.get_metrics().event_counts.get(("abandon", "cancelled")) == 1


def test_dropped_load_that_has_ended_does_not_warn(loader, offer, recwarn):
    loader.start_load(offer.ticket, create_destination()).cancel()
    assert not recwarn


def test_dropped_offer_is_withdrawn_unless_it_is_fully_published(source, loader):
    source.create_offer("request", create_destination()).publish(BLOCK_BYTES)
    wait_until(lambda: source.get_offer_count() == 0)

    ticket = publish_blocks(source, wrap_buffer(create_payload())).ticket
    gc.collect()
    destination = bytearray(TOTAL_BYTES)
    loader.start_load(ticket, wrap_buffer(destination)).wait(TIMEOUT)
    assert destination == create_payload()


def test_handler_may_close_the_source_at_any_point():
    for point_index in itertools.count():
        source, offer = Source(pod="pod/0"), None
        with inject_handler(point_index, source.close) as reached_events:
            with contextlib.suppress(RuntimeError):
                offer = source.create_offer("request", create_destination())
                offer.publish(BLOCK_BYTES)
                offer.is_done()
                source.get_offer_count()
            source.close()
        assert offer is None or offer.wait(TIMEOUT) is False
        source._dispatcher._thread.join(TIMEOUT)
        assert not source._dispatcher._thread.is_alive()
        if not reached_events:
            break


def test_handler_that_closes_the_loader_at_any_point_ends_its_loads(source):
    for point_index in itertools.count():
        loader = create_loader()
        offers = [source.create_offer("request", create_destination()) for _ in range(2)]
        loads = [loader.start_load(offers[0].ticket, create_destination())]

        def close_loader(loader=loader, loads=loads):
            loader.close()
            assert all(load.is_done() for load in loads)

        with inject_handler(point_index, close_loader) as reached_events:
            with contextlib.suppress(RuntimeError):
                loads.append(loader.start_load(offers[1].ticket, create_destination()))
                loads[0].is_done()
                loads[0].get_progress()
            loader.close()
        for load in loads:
            assert_cancelled(load)
        if not reached_events:
            break


NESTED_CLOSE = """
from test_interruptions import *
# Only a blocking call releases the GIL, so the node's threads are alive when `close` joins them.
sys.setswitchinterval(TIMEOUT)
paths = (PACKAGE_DIRECTORY, threading.__file__)
for create_node in (lambda: Source(pod="pod/0"), create_loader):
    for point_index in itertools.count():
        node = create_node()
        with inject_handler(point_index, node.close, paths) as reached_events:
            node.close()
        wait_until(lambda: threading.active_count() == 1)
        if not reached_events:
            break
"""

CLOSE_WITH_THREADING_LOCK = """
from test_interruptions import *
for point_index in itertools.count():
    source = Source(pod="pod/0")
    with inject_handler(point_index, source.close, threading.__file__) as reached_events:
        threading.enumerate()
    source.close()
    if not reached_events:
        break
"""


@pytest.mark.parametrize("script", [NESTED_CLOSE, CLOSE_WITH_THREADING_LOCK], ids=["join", "list"])
def test_handler_may_close_a_node_inside_the_threading_module(script):
    command = [sys.executable, "-c", script]
    subprocess.run(command, cwd=Path(__file__).parent, check=True, timeout=6 * TIMEOUT)


BLOCKED_HANDLER = """
import threading
from helpers import *
source = kvhandoff.Source(pod="pod/0", on_event=lambda event: threading.Event().wait())
source.create_offer("request", create_destination())
"""


def test_blocked_event_handler_does_not_prevent_the_exit():
    command = [sys.executable, "-c", BLOCKED_HANDLER]
    subprocess.run(command, cwd=Path(__file__).parent, check=True, timeout=3 * TIMEOUT)
