"""Makes NIXL's progress thread wait for events instead of spinning.

A server has a core to spare for that thread. Here six of them would compete for two cores, and a
transfer would take up to two and a half decode steps instead of one.
"""

import sys
from typing import Any

from vllm.distributed.nixl_utils import NixlWrapper

POLL_TIMEOUT_US = 1000

_bindings = sys.modules[NixlWrapper.__module__].nixlBind
_agent_class = _bindings.nixlAgent


class Extension:
    """Given as --worker-extension-cls, it makes each worker import this module."""


def _create_agent(name: str, config: Any) -> Any:
    config.pthrDelay = POLL_TIMEOUT_US
    return _agent_class(name, config)


_bindings.nixlAgent = _create_agent
