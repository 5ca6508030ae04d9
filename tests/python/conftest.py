import contextlib
import multiprocessing
import os
import signal

import pytest

import kvhandoff
from helpers import BLOCK_BYTES, create_loader, create_payload

ALL_CPUS = os.sched_getaffinity(0)


def set_process_affinity(cpus):
    for thread_id in os.listdir("/proc/self/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cpus)


@pytest.fixture(autouse=True)
def pin_to_one_cpu(request):
    """Runs a test's threads and processes on one CPU, unless it uses `parallel_loader`.

    A loss of that CPU then pauses them together. No node counts its own pause as a peer's silence,
    and neither does `wait_until`, so the default timeouts hold on an overcommitted machine.
    """
    if "parallel_loader" not in request.fixturenames:
        set_process_affinity({max(ALL_CPUS)})
    yield
    set_process_affinity(ALL_CPUS)


@pytest.fixture
def parallel_loader():
    with create_loader() as node:
        yield node


@pytest.fixture
def source():
    with kvhandoff.Source(pod="pod/0") as node:
        yield node


@pytest.fixture
def loader():
    with kvhandoff.Loader() as node:
        yield node


def serve_one_offer(connection):
    with kvhandoff.Source(pod="pod/1") as node:
        offer = node.create_offer("r", kvhandoff.Blocks.from_buffer(create_payload(), BLOCK_BYTES))
        offer.publish()
        connection.send(offer.ticket)
        offer.wait()


@pytest.fixture
def paused_ticket():
    """The ticket of a published offer whose process is stopped."""
    context = multiprocessing.get_context("spawn")
    connection, child_connection = context.Pipe()
    process = context.Process(target=serve_one_offer, args=[child_connection])
    process.start()
    child_connection.close()
    ticket = connection.recv()
    os.kill(process.pid, signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    yield ticket
    process.kill()
    process.join()
