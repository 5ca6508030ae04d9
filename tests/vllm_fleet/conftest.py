"""One fleet for all tests, because an engine takes a minute to start."""

import contextlib

import pytest

from harness.engine import download_model
from harness.fleet import Fleet, FleetOptions
from harness.processes import wait_until


@pytest.fixture(scope="session")
def fleet(tmp_path_factory):
    """It uses float32, in which greedy text does not depend on where a prompt was computed."""
    download_model()
    options = FleetOptions(
        tmp_path_factory.mktemp("fleet"), prefill_count=1, decode_count=2, dtype="float32"
    )
    with contextlib.ExitStack() as stack:
        fleet = Fleet(options, stack)
        fleet.wait_until_ready()
        yield fleet


@pytest.fixture
def gateway_url(fleet):
    """Afterwards, fails the test unless every engine runs and holds no block."""
    with fleet.run_gateway() as url:
        yield url
    for engine in fleet.engines:
        assert not engine.has_crashed(), engine.name
        wait_until(lambda engine=engine: engine.get_cache_usage() == 0, f"{engine.name}'s blocks")
