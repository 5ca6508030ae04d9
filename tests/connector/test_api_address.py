"""A gateway resolves a loopback or wildcard `api_address` to its own machine."""

from types import SimpleNamespace

import pytest

from kvhandoff.vllm._configuration import create_options

REMOTE_HOST = "192.0.2.1"
LOCAL_HOSTS = ["0.0.0.0", "127.0.0.1", "127.1", "localhost", "[::]", "[::1]", "[::ffff:127.0.0.1]"]


def create_connector_options(**values):
    transfer_config = SimpleNamespace(kv_connector_extra_config=values, engine_id="engine")
    return create_options(SimpleNamespace(kv_transfer_config=transfer_config))


@pytest.mark.parametrize("api_host", LOCAL_HOSTS)
@pytest.mark.parametrize(
    "hosts",
    [{"listen_host": REMOTE_HOST}, {"listen_host": "0.0.0.0", "advertised_host": "decode.test"}],
    ids=["listen_host", "advertised_host"],
)
def test_local_api_address_with_a_remote_advertised_host_is_refused(api_host, hosts):
    with pytest.raises(ValueError, match=r"api_address .* is a loopback or wildcard address"):
        create_connector_options(api_address=f"{api_host}:8000", **hosts)


@pytest.mark.parametrize(
    "values",
    [
        {"api_address": "127.0.0.1:8000"},
        {"api_address": "0.0.0.0:8000"},
        {"api_address": "[::1]:8000", "listen_host": "::1"},
        {"api_address": "127.0.0.1:8000", "listen_host": "0.0.0.0", "advertised_host": "localhost"},
        {"api_address": "192.0.2.2:8000", "listen_host": REMOTE_HOST},
        {"api_address": "head.test:8000", "listen_host": REMOTE_HOST},
        {"api_address": None, "listen_host": REMOTE_HOST},
    ],
)
def test_api_address_that_gateways_can_reach_is_accepted(values):
    assert create_connector_options(**values).api_address == values["api_address"]
