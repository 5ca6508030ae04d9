"""A KV connector for vLLM. docs/vllm-connector.md describes its use."""

import contextlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from kvhandoff.vllm._connector import KvHandoffConnector

__all__ = ["KvHandoffConnector", "register_connector"]


def register_connector() -> None:
    """vLLM's plugin entry point. MultiConnector finds a child's metrics by its registered name."""
    from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

    from kvhandoff.vllm._api_server import install_api_server_hooks
    from kvhandoff.vllm._checkpoint_files import install_loader_hooks
    from kvhandoff.vllm._frontend import install_argument_hook
    from kvhandoff.vllm._media_keys import install_media_hooks

    install_api_server_hooks()
    install_loader_hooks()
    install_media_hooks()
    install_argument_hook()
    with contextlib.suppress(ValueError):  # The name is already registered.
        KVConnectorFactory.register_connector("KvHandoffConnector", __name__, "KvHandoffConnector")


def __getattr__(name: str) -> object:
    """Imports vLLM on first use, so that the worker modules run with PyTorch alone."""
    if name != "KvHandoffConnector":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from kvhandoff.vllm._connector import KvHandoffConnector

    # VLLM_PLUGINS may exclude the entry point.
    register_connector()
    return KvHandoffConnector
