"""The served names that an agent publishes."""

import pytest

from kvhandoff.vllm import register_connector
from kvhandoff.vllm._model_names import NAMES_VARIABLE


@pytest.mark.parametrize("role", ["kv_producer", "kv_consumer"])
def test_agent_publishes_every_served_name(gateway, monkeypatch, role):
    monkeypatch.setenv(NAMES_VARIABLE, "[]")
    register_connector()
    engine = gateway.start_engine(role, arguments={"served_model_name": ["chat", "alias"]})
    assert engine.control.hello.model_names == [b"chat", b"alias"]


def test_names_of_another_engine_are_ignored(gateway, monkeypatch):
    monkeypatch.setenv(NAMES_VARIABLE, '["chat", "alias"]')
    engine = gateway.start_engine("kv_consumer", arguments={"served_model_name": "other"})
    assert engine.control.hello.model_names == [b"other"]
