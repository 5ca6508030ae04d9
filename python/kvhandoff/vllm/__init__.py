"""A KV connector for vLLM. docs/vllm-connector.md describes its use."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from kvhandoff.vllm._connector import KvHandoffConnector

__all__ = ["KvHandoffConnector"]


def __getattr__(name: str) -> object:
    """Imports vLLM on first use, so that the worker modules run with PyTorch alone."""
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from kvhandoff.vllm._connector import KvHandoffConnector

    return KvHandoffConnector
