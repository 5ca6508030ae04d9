"""Names the device work that a prompt needs beyond its tokens, so that its agent expects it."""

from collections.abc import Iterable

from vllm.config import LoRAConfig
from vllm.v1.request import Request

from kvhandoff._native import ExtraWork


def list_extra_work(
    request: Request, token_count: int, media_indices: Iterable[int]
) -> list[ExtraWork]:
    """For `token_count` prompt tokens, and the encoding of those `request.mm_features`."""
    parts = []
    for index in media_indices:
        feature = request.mm_features[index]
        length = feature.mm_position.length
        # An encoder's attention is quadratic, so only similar lengths share a cost for each token.
        parts.append(ExtraWork(f"encoder/{feature.modality}/{length.bit_length()}", length))
    if request.lora_request:
        parts.append(ExtraWork(f"adapter/{request.lora_request.lora_int_id}", token_count))
    return parts


def list_remaining_work(request: Request, cached_token_count: int) -> list[ExtraWork]:
    media_indices = [
        index
        for index, feature in enumerate(request.mm_features)
        if feature.mm_position.offset + feature.mm_position.length > cached_token_count
    ]
    return list_extra_work(request, request.num_prompt_tokens - cached_token_count, media_indices)


class AdapterLoads:
    """Follows the workers' two LRU caches of adapters, on the device and in host memory."""

    def __init__(self, config: LoRAConfig | None) -> None:
        self._config = config
        # The most recently used one is first.
        self._adapter_ids: list[int] = []

    def record_use(self, request: Request) -> list[ExtraWork]:
        """Returns the load that a step with `request` needs. A first use has none, because its
        agent has no estimate of a new adapter's steps anyway."""
        if self._config is None or request.lora_request is None:
            return []
        adapter_id, index = request.lora_request.lora_int_id, 0
        if adapter_id in self._adapter_ids:
            index = self._adapter_ids.index(adapter_id)
            del self._adapter_ids[index]
        self._adapter_ids.insert(0, adapter_id)
        if index >= self._config.max_cpu_loras:
            return [ExtraWork("adapter_read", 1)]
        return [ExtraWork("adapter_activation", 1)] if index >= self._config.max_loras else []
