import multiprocessing
import os
import signal

import pytest

import kvhandoff
from helpers import BLOCK_BYTES, create_payload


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
