"""Passes the arguments of an instance's API server to its engine core.

vLLM's configuration has none of them, and only the first served name. The process that parses the
arguments starts the engine core, which inherits its environment.
"""

import argparse
import functools
import json
import os
import re
from typing import Any

from vllm.config import VllmConfig
from vllm.engine.arg_utils import EngineArgs

from kvhandoff import _native
from kvhandoff.vllm._hashing import hash_value

ARGUMENTS_VARIABLE = "KVHANDOFF_FRONTEND_ARGUMENTS"
# As `net::is_token`, which a gateway applies to the same lines.
TOKEN_PATTERN = re.compile(r"(?=.*[^\W_])([\w.~-]+|[A-Za-z0-9+/]+)=*", re.ASCII)
# In the order of `CorsOptions`.
CORS_ARGUMENTS = ("allowed_origins", "allowed_methods", "allowed_headers", "allow_credentials")
# They decide whether a request is valid, or which prompt and grammar it has.
VALIDATION_ARGUMENTS = (
    "chat_template",
    "chat_template_content_format",
    "default_chat_template_kwargs",
    "enable_auto_tool_choice",
    "enable_prompt_token_ids",
    "exclude_tools_when_tool_choice_none",
    "reasoning_effort_map",
    "tool_call_parser",
    "tool_strict_level",
    "trust_request_chat_template",
    "trust_request_mm_kwargs",
)


def split_api_keys(args: argparse.Namespace) -> None:
    """vLLM takes VLLM_API_KEY for one key, but a gateway's key file has one on each line."""
    text = os.environ.get("VLLM_API_KEY", "")
    if "\n" not in text or not hasattr(args, "api_key") or args.api_key:
        return
    lines = enumerate(map(str.strip, text.splitlines()), start=1)
    keys = {number: key for number, key in lines if key and not key.startswith("#")}
    for number, key in keys.items():
        if len(keys) > 1 and not TOKEN_PATTERN.fullmatch(key):
            raise ValueError(
                f"line {number} of VLLM_API_KEY is not hexadecimal or base64, which each of "
                "several keys must be"
            )
    args.api_key = list(keys.values())


@functools.cache
def install_argument_hook() -> None:
    create_arguments = EngineArgs.from_cli_args.__func__

    @functools.wraps(create_arguments)
    def record_arguments(cls: type[EngineArgs], args: argparse.Namespace) -> Any:
        split_api_keys(args)
        names = ("served_model_name", *CORS_ARGUMENTS, *VALIDATION_ARGUMENTS)
        values = {name: getattr(args, name) for name in names if hasattr(args, name)}
        # An inline chat template could exceed the size limit of a variable.
        values["chat_template"] = hash_value(values.get("chat_template"))
        os.environ[ARGUMENTS_VARIABLE] = json.dumps(values, default=str)
        return create_arguments(cls, args)

    EngineArgs.from_cli_args = classmethod(record_arguments)


def read_arguments() -> dict[str, Any]:
    """Empty if the engine was not started from a command line."""
    return dict(json.loads(os.environ.get(ARGUMENTS_VARIABLE, "{}")))


def list_model_names(config: VllmConfig) -> list[str]:
    """The first name identifies the model."""
    first_name = str(config.model_config.served_model_name)
    names = read_arguments().get("served_model_name")
    return names if isinstance(names, list) and names[:1] == [first_name] else [first_name]


def create_cors_options() -> _native.CorsOptions | None:
    arguments = read_arguments()
    if not all(name in arguments for name in CORS_ARGUMENTS):
        return None
    return _native.CorsOptions(*(arguments[name] for name in CORS_ARGUMENTS))
