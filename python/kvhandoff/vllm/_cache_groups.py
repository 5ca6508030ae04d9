"""Describes vLLM's cache groups in the terms of kvhandoff/paged/rank_cache.h."""

import math
from collections import Counter
from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.model_executor.layers.mamba.mamba_utils import is_conv_state_dim_first
from vllm.v1.kv_cache_interface import KVCacheConfig, KVCacheSpec, MambaSpec

from kvhandoff._native import GroupOptions, Retention, Segment
from kvhandoff.vllm._callers import find_model, find_models
from kvhandoff.vllm._layer_schedule import LayerPosition
from kvhandoff.vllm._pages import merge_pages, view_pages
from kvhandoff.vllm._step_progress import calls_connector

# The class that decides a group's retention is its spec, or in later releases its manager.
RETENTION_BY_KIND = {
    "ChunkedLocalAttention": Retention.CHUNK,
    "FullAttention": Retention.ALL,
    "Mamba": Retention.STATE,
    "MLAAttention": Retention.ALL,
    "SlidingWindow": Retention.WINDOW,
    "SlidingWindowMLA": Retention.WINDOW,
}
# Other formats can keep the scales of all heads together.
DIVISIBLE_QUANTIZATION_MODES = ("NONE", "FP8_PER_TENSOR")

# A segment's bytes on this rank, and its number of heads over all ranks.
SegmentShape = tuple[int, int]


def get_layer_specs(group: Any) -> dict[str, KVCacheSpec]:
    """Returns each layer's spec. Later releases of vLLM keep them in the group itself."""
    if hasattr(group, "kv_cache_specs"):
        return group.kv_cache_specs
    spec = group.kv_cache_spec
    return getattr(spec, "kv_cache_specs", None) or dict.fromkeys(group.layer_names, spec)


def get_retention(group: Any) -> tuple[Retention, int]:
    """Returns `retention` and `retention_tokens`. Raises ValueError for an unsupported group."""
    specs = list(get_layer_specs(group).values())
    kinds = [type(spec).__name__.removesuffix("Spec") for spec in specs]
    parameters = specs[0]
    if hasattr(group, "manager_config"):
        parameters = group.manager_config.params
        kinds = [group.manager_cls.__name__.removesuffix("Manager"), *set(kinds) - {"Attention"}]
    is_replayed = getattr(parameters, "bounded_replay", False)
    if not RETENTION_BY_KIND.keys() >= set(kinds) or is_replayed or not group.enable_kv_transfer:
        raise ValueError(
            f"each cache group must be one of {list(RETENTION_BY_KIND)}, transferable and without "
            f"replay, but one is {sorted(set(kinds))}"
        )
    retention = RETENTION_BY_KIND[kinds[0]]
    if retention == Retention.WINDOW:
        return retention, parameters.sliding_window - 1 + parameters.extra_retained_tokens
    return retention, parameters.attention_chunk_size if retention == Retention.CHUNK else 0


def find_replicated_heads(rank_count: int) -> dict[str, int]:
    """Returns the number of KV heads of each attention layer that has fewer than `rank_count`."""
    head_counts = {}
    for parent in (module for model in find_models() for module in model.modules()):
        projection = getattr(parent, "qkv_proj", None)
        projection = getattr(projection, "base_layer", projection)  # LoRA wraps it.
        name = getattr(getattr(parent, "attn", None), "layer_name", None)
        head_count = getattr(projection, "total_num_kv_heads", rank_count)
        if name and head_count < rank_count == getattr(projection, "tp_size", None):
            head_counts[name] = head_count
    return head_counts


def find_early_layers(config: VllmConfig) -> set[str]:
    """Returns the layers whose state is final when vLLM calls `save_kv_layer` for them.

    A draft layer runs several times in a step, as does each layer with microbatches. A cache that
    another layer shares, and that of an unknown kind of layer, may be written later.
    """
    model = find_model()
    if model is None or config.parallel_config.use_ubatching:
        return set()
    layers, modules = config.compilation_config.static_forward_context, set(model.modules())
    return {
        name for name, layer in layers.items() if layer in modules and calls_connector(layer)
    } - {getattr(layer, "kv_sharing_target_layer_name", None) for layer in layers.values()}


def list_attention_segments(
    spec: Any, cache: torch.Tensor, page_count: int, shard_count: int
) -> list[SegmentShape]:
    """`shard_count` is the number of ranks with distinct state."""
    _, head_count, token_count, channel_count = cache.shape
    if (
        head_count != spec.num_kv_heads
        or spec.num_head_slots is not None
        or spec.kv_quant_mode.name not in DIVISIBLE_QUANTIZATION_MODES
        or (head_count > 1 and cache.stride(1) != token_count * channel_count)
    ):
        return [(spec.page_size_bytes, shard_count)]
    # A page has several kernel blocks if the attention kernel has a smaller block size.
    return [(cache[0].nbytes, head_count * shard_count)] * (len(cache) // page_count)


def list_state_segments(spec: Any, layer: Any, rank_count: int) -> list[SegmentShape]:
    """A page has the convolution's last inputs, and then the recurrent state."""
    kind = spec.mamba_type.name
    if spec.tp_replicated or kind not in ("GDN_ATTN", "MAMBA2") or len(spec.shapes) != 2:
        return [(spec.state_content_size_bytes, 1 if spec.tp_replicated else rank_count)]
    (row_count, channel_count), (head_count, value_size, key_size) = spec.shapes
    channel_bytes = spec.dtypes[0].itemsize
    if is_conv_state_dim_first():
        row_count, channel_count, channel_bytes = 1, row_count, channel_count * channel_bytes
    key_channel_count = (channel_count - head_count * value_size) // 2
    has_one_key = kind == "MAMBA2" and getattr(getattr(layer, "norm", None), "n_groups", 0) == 1
    key_head_count = 1 if has_one_key else key_channel_count // key_size * rank_count
    keys = key_channel_count * channel_bytes, key_head_count
    values = head_count * value_size * channel_bytes, head_count * rank_count
    row = [values, keys, keys] if kind == "MAMBA2" else [keys, keys, values]
    state_bytes = math.prod(spec.shapes[1]) * spec.dtypes[1].itemsize
    return [*row * row_count, (state_bytes, head_count * rank_count)]


def describe_cache(
    config: VllmConfig, cache_config: KVCacheConfig, caches: dict[str, torch.Tensor]
) -> tuple[list[torch.Tensor], list[GroupOptions], dict[str, LayerPosition]]:
    """Returns disjoint tensors with the shape [page, byte], the groups that use their bytes, and
    the layers that can be published before the end of a step."""
    rank_count, page_count = config.parallel_config.tensor_parallel_size, cache_config.num_blocks
    views = {
        name: view_pages(caches[name], page_count, spec.page_size_bytes)
        for group in cache_config.kv_cache_groups
        for name, spec in get_layer_specs(group).items()
    }
    tensors, offsets = merge_pages(views)
    replicated_heads = find_replicated_heads(rank_count)

    def list_segments(name: str, spec: Any, layer_index: int) -> list[Segment]:
        if isinstance(spec, MambaSpec):
            layer = config.compilation_config.static_forward_context.get(name)
            shapes = list_state_segments(spec, layer, rank_count)
        else:
            shard_count = min(
                spec.max_tp_shards or replicated_heads.get(name, rank_count), rank_count
            )
            shapes = list_attention_segments(spec, caches[name], page_count, shard_count)
        segments, offset = [], offsets[name]
        for byte_count, head_count in shapes:
            head_bytes, remainder = divmod(byte_count, max(head_count // rank_count, 1))
            assert remainder == 0, f"{name} has {byte_count} bytes for {head_count} heads"
            segments.append(Segment(offset, head_count, head_bytes, layer_index))
            offset += byte_count
        return segments

    groups, early_layers = [], find_early_layers(config)
    positions: dict[str, LayerPosition] = {}
    for group_index, group in enumerate(cache_config.kv_cache_groups):
        specs = get_layer_specs(group)
        # A layer that reads an earlier layer's cache has the same offset.
        names = {offsets[name]: name for name in reversed(specs)}.values()
        # `specs` is in the model's order. All other layers share the index after the early ones.
        user_counts = Counter(offsets[name] for name in specs)
        early_names = [
            name for name in specs if name in early_layers and user_counts[offsets[name]] == 1
        ]
        indices = {name: index for index, name in enumerate(early_names)}
        positions |= {name: LayerPosition(group_index, index) for name, index in indices.items()}
        segments = [
            segment
            for name in sorted(names)
            for segment in list_segments(name, specs[name], indices.get(name, len(indices)))
        ]
        page_tokens = next(iter(specs.values())).block_size
        groups.append(GroupOptions(page_tokens, *get_retention(group), segments))
    return tensors, groups, positions
