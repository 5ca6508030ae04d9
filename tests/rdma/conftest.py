"""These tests run inside the guest of run-in-guest.sh. They assert no time, and no rate."""

import os
import subprocess
from pathlib import Path

import pytest

from support.command import Binary

REPOSITORY = Path(__file__).parents[2]


def pytest_configure():
    if "KVHANDOFF_RDMA_GUEST" not in os.environ:
        pytest.exit("these tests change network devices, so run them with `make test-rdma`", 2)


@pytest.fixture(scope="session")
def binary():
    return Binary(REPOSITORY / "build" / "bin" / "kvhandoff")


@pytest.fixture
def set_packet_loss():
    """A function that drops a percentage of the packets between rxe0 and rxe1."""

    def set_loss(percent):
        for device in ("fabric0", "fabric1"):
            command = f"tc qdisc replace dev {device} root netem loss {percent}%"
            subprocess.run(command.split(), check=True)

    yield set_loss
    set_loss(0)
