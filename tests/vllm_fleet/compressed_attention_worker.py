"""For --worker-cls. vLLM has CPU kernels for DeepSeek-V4, but computes their indices with Triton.
This worker computes those that the CPU kernels read with PyTorch."""

import collections

import torch
from vllm.models.deepseek_v4.cpu.cpu_mla import DeepseekV4CPUSparseSWAMetadataBuilder
from vllm.v1.attention.backends.mla import compressor_utils, indexer, sparse_swa
from vllm.v1.attention.ops import metadata
from vllm.v1.worker.cpu_worker import CPUWorker

NO_SLOT = -1


def locate_tokens(query_starts, sequence_lengths):
    """Returns the request index and the position of each token of a step."""
    request_indices = torch.repeat_interleave(query_starts.diff().long())
    offsets = sequence_lengths - query_starts[1:]
    return request_indices, torch.arange(len(request_indices)) + offsets[request_indices]


def compute_request_indices(query_starts, buffer, mapped_token_count, token_count):
    request_indices = torch.repeat_interleave(query_starts.diff())
    buffer[:token_count] = 0
    buffer[:mapped_token_count] = request_indices[:mapped_token_count]
    return buffer[:token_count]


def compute_compressed_slots(_, compressed_slots, slots, *arguments):
    query_starts, sequence_lengths, block_table, block_size, compression_ratio = arguments[:5]
    request_indices, positions = locate_tokens(query_starts, sequence_lengths)
    state_indices = positions // compression_ratio
    block_ids = block_table[request_indices, state_indices // block_size].long()
    has_slot = ((positions + 1) % compression_ratio == 0) & (slots[: len(positions)] != NO_SLOT)
    compressed_slots[: len(positions)] = torch.where(
        has_slot, block_ids * block_size + state_indices % block_size, NO_SLOT
    )


def compute_key_ranges(_, query_starts, sequence_lengths, *arguments, **constants):
    first_keys, _, key_requests, key_begins, key_ends, first_query, end_query = arguments[:7]
    queries = slice(first_query, end_query)
    request_indices, positions = locate_tokens(query_starts, sequence_lengths)
    key_begins[:] = first_keys[request_indices[queries]]
    key_ends[:] = key_begins + (positions[queries] + 1) // constants["COMPRESS_RATIO"]
    key_requests[:] = torch.repeat_interleave(first_keys.diff())


def skip_kernel(*arguments, **constants):
    """Only GPU kernels read its output."""


def build_tile_schedules(builder, decode_token_count):
    """vLLM's own version omits two layer types, which raises KeyError."""
    return collections.defaultdict(lambda: None)


class CompressedAttentionWorker(CPUWorker):
    def init_device(self):
        compressor_utils.CompressedSlotMappingKernel.__call__ = compute_compressed_slots
        DeepseekV4CPUSparseSWAMetadataBuilder.build_tile_scheduler = build_tile_schedules
        indexer.BuildPrefillChunkMetadataKernel.__call__ = compute_key_ranges
        metadata.compute_token_to_req_indices = compute_request_indices
        sparse_swa.ComputePrefillMetadataKernel.__call__ = skip_kernel
        sparse_swa.ComputeSWAIndicesAndLensKernel.__call__ = skip_kernel
        super().init_device()
