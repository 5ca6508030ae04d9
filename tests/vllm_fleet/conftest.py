"""One fleet for all tests, because an engine takes a minute to start."""

import contextlib
import random

import pytest

from harness.engine import download_model
from harness.fleet import Fleet, FleetOptions
from harness.processes import wait_until


@pytest.fixture(scope="session")
def fleet(tmp_path_factory):
    """It uses float32, which harness.oracle requires."""
    download_model()
    options = FleetOptions(
        tmp_path_factory.mktemp("fleet"), prefill_count=1, decode_count=2, dtype="float32"
    )
    with contextlib.ExitStack() as stack:
        fleet = Fleet(options, stack)
        fleet.wait_until_ready()
        yield fleet


@pytest.fixture
def pair(running_pair, request):
    """The module's `running_pair`. Afterwards, fails the test unless every block is free."""
    random.seed(request.node.name)
    yield running_pair
    running_pair.wait_for_free_blocks(timeout_s=30)


@pytest.fixture
def gateway_url(fleet):
    """Afterwards, fails the test unless every engine runs and holds no block."""
    with fleet.run_gateway() as url:
        assert not any(engine.count_open_requests() for engine in fleet.engines)
        yield url
    for engine in fleet.engines:
        assert not engine.has_crashed(), engine.name
        wait_until(lambda engine=engine: engine.get_cache_usage() == 0, f"{engine.name}'s blocks")


@pytest.fixture
def seed_prompts(request, gateway_url):
    """Through `gateway_url`, every test also checks that the engines free their blocks."""
    random.seed(request.node.name)
