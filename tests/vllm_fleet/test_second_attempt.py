"""Overlap and rescue with two real prefill instances."""

import contextlib

import pytest

from harness.client import Completion, create_body, create_prompt
from harness.engine import download_model
from harness.faults import apply_fault
from harness.fleet import Fleet, FleetOptions
from harness.oracle import assert_same_answer
from harness.processes import wait_until


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    download_model()
    with contextlib.ExitStack() as stack:
        fleet = Fleet(FleetOptions(tmp_path_factory.mktemp("rescue"), dtype="float32"), stack)
        fleet.wait_until_ready()
        yield fleet


@pytest.mark.parametrize("fault", ["pause", "pause_core"])
def test_other_instance_replaces_a_partly_transferred_prefill(fleet, gateway_url, fault):
    completion = Completion(gateway_url, create_prompt(2000, has_logprobs=True), timeout_s=120)

    def find_event(name):
        events = fleet.read_events(completion.sent_ms)
        return next((event for event in events if event["event"] == name), None)

    first_part = wait_until(lambda: find_event("transfer_end"), "the first part", interval_s=0.05)
    [engine] = [engine for engine in fleet.prefill_engines if engine.name == first_part["pod"]]
    with apply_fault(fleet, engine, fault) as fault_ms:
        assert find_event("prefill_end") is None
        completion.wait_for_end()

    assert (completion.outcome, completion.headers["X-KV-Path"]) == ("completed", "transfer")
    second_attempt = find_event("second_attempt")
    assert second_attempt["pod"] != engine.name
    assert second_attempt["time_ms"] - fault_ms < 2000
    body = create_body(completion.prompt)
    assert_same_answer(fleet.decode_engines[0].url, body, completion.chunks)
