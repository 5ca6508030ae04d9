"""The chart passes the gateways' key file as VLLM_API_KEY, which has two keys during a rotation."""

import argparse

import pytest
from vllm.engine.arg_utils import EngineArgs

from kvhandoff.vllm import register_connector
from kvhandoff.vllm._frontend import ARGUMENTS_VARIABLE, split_api_keys


@pytest.mark.parametrize(
    ("variable", "argument", "expected"),
    [
        ("old\nnew", None, ["old", "new"]),
        ("old\r\n\r\n# a comment\r\nnew\r\n", None, ["old", "new"]),
        ("only\n", None, ["only"]),
        ("only", None, None),
        ("old\nnew", ["argument"], ["argument"]),
    ],
)
def test_each_line_of_the_variable_is_a_key(monkeypatch, model, variable, argument, expected):
    monkeypatch.setenv(ARGUMENTS_VARIABLE, "{}")
    monkeypatch.setenv("VLLM_API_KEY", variable)
    register_connector()
    arguments = argparse.Namespace(model=str(model), api_key=argument)
    EngineArgs.from_cli_args(arguments)
    assert arguments.api_key == expected


@pytest.mark.parametrize("line", ["// rotated in January", "/*old*/", "--------"])
def test_label_among_several_keys_is_refused(monkeypatch, line):
    monkeypatch.setenv("VLLM_API_KEY", f"old\n\n{line}\nnew\n")
    with pytest.raises(ValueError, match="line 3 "):
        split_api_keys(argparse.Namespace(api_key=None))
