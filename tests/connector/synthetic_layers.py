"""The layers of the synthetic model. Each defines its state for all ranks together, and gives a
rank its share as vLLM's tensor parallelism does."""

import dataclasses
import math

import numpy
import torch
from vllm.model_executor.layers.linear import LinearBase
from vllm.model_executor.layers.mamba.gdn.qwen_gdn_linear_attn import QwenGatedDeltaNetAttention
from vllm.model_executor.layers.mamba.mamba_mixer2 import MambaMixer2
from vllm.model_executor.layers.mamba.mamba_utils import is_conv_state_dim_first
from vllm.v1 import kv_cache_interface
from vllm.v1.attention.backends.registry import MambaAttentionBackendEnum
from vllm.v1.core import single_type_kv_cache_manager

BLOCK_SIZE = 32
HEAD_COUNT = 2
HEAD_SIZE = 32
HAS_MANAGER_CONFIG = hasattr(kv_cache_interface, "KVCacheLayerConfig")


def compute_state(prefix_hashes, seed, *shape):
    """Returns the expected cache contents, with the shape [token, *shape]."""
    keys = numpy.random.default_rng(seed).integers(2**62, size=math.prod(shape)) | 1
    values = (prefix_hashes[:, None] * keys >> 48).astype(numpy.int16)
    return torch.from_numpy(values).view(-1, *shape)


def select_share(tensor, axis, rank, rank_count):
    shares = tensor.chunk(rank_count, axis)
    return shares[rank * len(shares) // rank_count]


@dataclasses.dataclass(frozen=True)
class AttentionLayer:
    # Over all ranks. By default, each rank has HEAD_COUNT.
    head_count: int | None = None
    sliding_window: int | None = None
    attention_chunk_size: int | None = None
    # `run_step` supports only "auto".
    cache_dtype: str = "auto"

    def create_spec(self, config):
        rank_count = config.parallel_config.tensor_parallel_size
        fields = {
            "block_size": BLOCK_SIZE,
            "num_kv_heads": max(self.head_count // rank_count, 1)
            if self.head_count
            else HEAD_COUNT,
            "max_tp_shards": self.head_count,
            "head_size": HEAD_SIZE,
            "dtype": torch.bfloat16 if self.cache_dtype == "auto" else torch.uint8,
            "kv_quant_mode": kv_cache_interface.get_kv_quant_mode(self.cache_dtype),
        }
        kind, parameters = "FullAttention", {}
        if self.sliding_window:
            kind, parameters = "SlidingWindow", {"sliding_window": self.sliding_window}
        elif size := self.attention_chunk_size:
            kind, parameters = "ChunkedLocalAttention", {"attention_chunk_size": size}
        if HAS_MANAGER_CONFIG:
            manager = getattr(single_type_kv_cache_manager, kind + "Manager")
            return manager.layer_config(kv_cache_interface.AttentionSpec(**fields), **parameters)
        return getattr(kv_cache_interface, kind + "Spec")(**fields, **parameters)

    def run_step(self, cache, block_ids, prefix_hashes, begin, seed, rank, rank_count):
        """Checks the state of the tokens before `begin`, and writes that of the others."""
        first = 0
        if self.sliding_window:
            first = max(begin - self.sliding_window + 1, 0)
        elif self.attention_chunk_size:
            first = begin - begin % self.attention_chunk_size
        positions = torch.arange(len(prefix_hashes))
        pages, slots = torch.tensor(block_ids)[positions // BLOCK_SIZE], positions % BLOCK_SIZE
        head_count = self.head_count or HEAD_COUNT * rank_count
        state = compute_state(prefix_hashes, seed, head_count, 2 * HEAD_SIZE)
        expected = select_share(state, 1, rank, rank_count)
        cache, read = cache.view(torch.int16), slice(first, begin)
        assert torch.equal(cache[pages[read], :, slots[read]], expected[read]), "wrong state"
        cache[pages[begin:], :, slots[begin:]] = expected[begin:]


@dataclasses.dataclass(frozen=True)
class LatentLayer(AttentionLayer):
    """It has the spec classes of DeepSeek-V4, in the releases of vLLM that have such classes."""

    head_count: int = 1

    def create_spec(self, config):
        if HAS_MANAGER_CONFIG:
            return super().create_spec(config)
        fields = {
            "block_size": BLOCK_SIZE,
            "num_kv_heads": 1,
            "max_tp_shards": 1,
            "head_size": 2 * HEAD_SIZE,
            "dtype": torch.bfloat16,
        }
        if window := self.sliding_window:
            return kv_cache_interface.SlidingWindowMLASpec(**fields, sliding_window=window)
        return kv_cache_interface.MLAAttentionSpec(**fields)


@dataclasses.dataclass(frozen=True)
class RecurrentLayer:
    """`kind` is "GDN_ATTN" or "MAMBA2", which order their convolution's channels differently."""

    kind: str = "GDN_ATTN"
    KEY_HEAD_COUNT, VALUE_HEAD_COUNT, HEAD_SIZE, ROW_COUNT = 4, 8, 8, 3

    def create_module(self):
        """Returns an uninitialized instance of vLLM's class for the layer."""
        return object.__new__(MambaMixer2 if self.kind == "MAMBA2" else QwenGatedDeltaNetAttention)

    def create_spec(self, config):
        is_cached = config.cache_config.enable_prefix_caching
        config.cache_config.mamba_cache_mode = mode = "align" if is_cached else "none"
        states = self._compute_states(
            numpy.zeros(1, int), 0, 0, config.parallel_config.tensor_parallel_size
        )
        fields = {
            "block_size": BLOCK_SIZE if is_cached else config.model_config.max_model_len,
            "shapes": tuple(tuple(state.shape) for state in states),
            "dtypes": (torch.bfloat16, torch.bfloat16),
            "mamba_type": MambaAttentionBackendEnum[self.kind],
        }
        speculation = {"num_speculative_blocks": config.num_speculative_tokens}
        if HAS_MANAGER_CONFIG:
            return single_type_kv_cache_manager.MambaManager.layer_config(
                kv_cache_interface.MambaSpec(**fields),
                enable_prefix_caching=is_cached,
                **speculation,
            )
        return kv_cache_interface.MambaSpec(**fields, mamba_cache_mode=mode, **speculation)

    def run_step(self, cache, block_ids, prefix_hashes, begin, seed, *ranks):
        def pair_with_page(token_count):
            states = self._compute_states(prefix_hashes[:token_count][-1:], seed, *ranks)
            expected = torch.cat([state.flatten() for state in states])
            # Without prefix caching, a request has only one block.
            block_id = block_ids[min((token_count - 1) // BLOCK_SIZE, len(block_ids) - 1)]
            return cache[block_id].flatten().view(torch.int16), expected

        assert begin == 0 or torch.equal(*pair_with_page(begin)), "wrong state"
        torch.Tensor.copy_(*pair_with_page(len(prefix_hashes)))

    def _compute_states(self, prefix_hash, seed, *ranks):
        def compute_share(index, *shape):
            return select_share(compute_state(prefix_hash, [seed, index], *shape)[0], 0, *ranks)

        head_counts = [self.KEY_HEAD_COUNT] * 2
        head_counts.insert(0 if self.kind == "MAMBA2" else 2, self.VALUE_HEAD_COUNT)
        inputs = torch.cat(
            [
                compute_share(index, head_count, self.HEAD_SIZE, self.ROW_COUNT).flatten(0, 1)
                for index, head_count in enumerate(head_counts)
            ]
        )
        state = compute_share(3, self.VALUE_HEAD_COUNT, self.HEAD_SIZE, self.HEAD_SIZE)
        return inputs if is_conv_state_dim_first() else inputs.T, state


def create_layer_without_weights():
    """A linear layer after vLLM has moved its weights into a CPU kernel's own memory."""
    layer = LinearBase(4, 4, disable_tp=True)
    layer.weight = torch.nn.Parameter(torch.empty(0))
    return layer
