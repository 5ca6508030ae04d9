"""Makes an API server find cached media by their content, and never by a client's name for them.

vLLM uses such a name as the key of caches that all requests share, whatever their `cache_salt`.
"""

import functools
from collections.abc import Callable
from typing import Any

import torch
from vllm.exceptions import VLLMValidationError
from vllm.multimodal.parse import DictEmbeddingItems
from vllm.renderers.base import BaseRenderer

from kvhandoff.vllm._api_server import has_connector
from kvhandoff.vllm._hashing import hash_value


def create_missing_content_error(parameter: str, modality: str, index: int) -> Exception:
    return VLLMValidationError(
        f"{modality} {index} has no content; send it with every request, because {parameter} "
        "could select the media of another request",
        parameter=parameter,
    )


def has_content(items: Any, index: int) -> bool:
    """A dictionary of embeddings can have only metadata, such as the size of a grid."""
    item = items.get(index)
    if not isinstance(items, DictEmbeddingItems):
        return item is not None
    return any(
        not isinstance(value, torch.Tensor) or (value.is_floating_point() and value.dim() > 1)
        for value in item.values()
    )


def ignore_uuids(process_uuids: Callable[..., Any]) -> Callable[..., Any]:
    """Wraps a renderer's `_process_mm_uuids`. vLLM hashes the content of an item without a uuid."""

    def process_without_uuids(data: Any, items_by_modality: Any, _: Any, *arguments: Any) -> Any:
        for modality, items in items_by_modality.items():
            for index in range(len(items)):
                if not has_content(items, index):
                    raise create_missing_content_error("uuid", modality, index)
        for modality in data.keys() - items_by_modality.keys():
            raise create_missing_content_error("uuid", modality, 0)
        return process_uuids(data, items_by_modality, {}, *arguments)

    return process_without_uuids


def replace_feature_hashes(features: Any) -> None:
    """Derives `mm_hashes` of a request to /inference/v1/generate from its serialized tensors."""
    for modality, hashes in features.mm_hashes.items():
        tensors, metadata = (
            (values or {}).get(modality, [None] * len(hashes))
            for values in (features.kwargs_data, features.mm_metadata)
        )
        if None in tensors:
            raise create_missing_content_error("mm_hashes", modality, tensors.index(None))
        hashes[:] = (hash_value([modality, *item]) for item in zip(tensors, metadata, strict=True))


@functools.cache
def install_feature_hook() -> None:
    from vllm.entrypoints.scale_out.token_in_token_out.serving import ServingTokens

    serve_tokens = ServingTokens.serve_tokens

    @functools.wraps(serve_tokens)
    async def serve_with_content_hashes(serving: Any, request: Any, *arguments: Any) -> Any:
        if request.features:
            replace_feature_hashes(request.features)
        return await serve_tokens(serving, request, *arguments)

    ServingTokens.serve_tokens = serve_with_content_hashes


@functools.cache
def install_media_hooks() -> None:
    """Call it before vLLM creates its renderer. Instances without the connector stay unchanged.

    With a release of vLLM that lacks a wrapped method, a multimodal instance fails to start.
    """
    initialize = BaseRenderer.__init__

    @functools.wraps(initialize)
    def initialize_with_hooks(renderer: Any, *arguments: Any, **options: Any) -> None:
        initialize(renderer, *arguments, **options)
        if renderer.mm_processor and has_connector(renderer.config):
            renderer._process_mm_uuids = ignore_uuids(renderer._process_mm_uuids)
            install_feature_hook()

    BaseRenderer.__init__ = initialize_with_hooks
