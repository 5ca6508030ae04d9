"""A client's `kv_transfer_params` make no instance connect to an address outside the fleet."""

import itertools
import secrets
import select
import socket

import pytest

import kvhandoff
from agent_protocol import edit_dispatch
from handoffs import (
    assert_computed_locally,
    assert_transferred,
    create_prompt,
    run_decode,
    run_prefill,
    run_until,
)

OLD_SECRET, NEW_SECRET = "0123456789abcdef-old", "0123456789abcdef-new"


@pytest.fixture
def write_secret(tmp_path):
    def write(*lines):
        path = tmp_path / secrets.token_hex(4)
        path.write_text("\n".join(lines))
        return {"secret_file": str(path)}

    return write


def assert_forged_address_gets_no_connection(prefill, decode):
    prompt = create_prompt(100, seed=1)
    parameters = run_prefill(prefill, prompt)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with edit_dispatch(parameters) as dispatch:
            dispatch.sources.endpoints[0].address = f"127.0.0.1:{listener.getsockname()[1]}"
        assert_computed_locally(run_decode(decode, prompt, parameters))
        assert select.select([listener], [], [], 0.3)[0] == []


@pytest.mark.parametrize(
    ("prefill_lines", "decode_lines"),
    [([OLD_SECRET, NEW_SECRET], [NEW_SECRET]), ([NEW_SECRET], [OLD_SECRET, NEW_SECRET])],
)
def test_secret_authenticates_addresses(start_engine, write_secret, prefill_lines, decode_lines):
    prefill = start_engine("kv_producer", write_secret(*prefill_lines))
    decode = start_engine("kv_consumer", write_secret(*decode_lines))
    prompt = create_prompt(100)
    assert_transferred(run_decode(decode, prompt, run_prefill(prefill, prompt)))
    assert_forged_address_gets_no_connection(prefill, decode)


def test_trackers_authenticate_addresses(start_engine, resources):
    options = {"trackers": [resources.enter_context(kvhandoff.Tracker()).address]}
    prefill = start_engine("kv_producer", options | {"name": "prefill"})
    decode = start_engine("kv_consumer", options | {"name": "decode"})
    seeds = itertools.count(2)

    def has_lease():
        prompt = create_prompt(100, seed=next(seeds))
        response = run_decode(decode, prompt, run_prefill(prefill, prompt))
        return response.parameters == {"kv_path": "transfer"}

    run_until(has_lease, prefill)
    assert_forged_address_gets_no_connection(prefill, decode)
