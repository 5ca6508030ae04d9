"""Passes an instance's `--served-model-name` list to its engine core.

vLLM's configuration keeps only the first name. The process that parses the arguments starts the
engine core, which inherits its environment.
"""

import functools
import json
import os
from typing import Any

from vllm.config import VllmConfig
from vllm.engine.arg_utils import EngineArgs

NAMES_VARIABLE = "KVHANDOFF_SERVED_MODEL_NAMES"


@functools.cache
def install_model_name_hook() -> None:
    create_config = EngineArgs.create_engine_config

    @functools.wraps(create_config)
    def record_names(arguments: EngineArgs, *args: Any, **kwargs: Any) -> Any:
        if isinstance(arguments.served_model_name, list):
            os.environ[NAMES_VARIABLE] = json.dumps(arguments.served_model_name)
        return create_config(arguments, *args, **kwargs)

    EngineArgs.create_engine_config = record_names


def list_model_names(config: VllmConfig) -> list[str]:
    """The first name identifies the model. Only that one is known if the variable is missing."""
    first_name = str(config.model_config.served_model_name)
    names: list[str] = json.loads(os.environ.get(NAMES_VARIABLE, "[]"))
    return names if names[:1] == [first_name] else [first_name]
