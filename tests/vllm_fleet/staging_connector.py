"""The connector with staging on CPU tensors, and with faults at exact points of a handoff.

STAGING_PAGE_COUNT turns staging on. A file in FAULT_DIRECTORY turns on the fault of its name.
With the file "record_state", an instance saves its cache and its last request's blocks there.
It creates the file "early_layers" when it publishes layers before the end of a step.
"""

import os
import time
from pathlib import Path

import torch
from vllm.distributed import get_tensor_model_parallel_rank

from kvhandoff.vllm import KvHandoffConnector, _layer_schedule
from kvhandoff.vllm._pages import StagedPages

SLOW_LAYER_S = 0.6
# The tests' models are so small that they would otherwise publish only after each step.
_layer_schedule.MIN_BATCH_BYTES = 1


def get_path(name):
    return Path(os.environ["FAULT_DIRECTORY"]) / name


def has_fault(name):
    return get_path(name).exists()


def copy_cache(layer):
    """Returns a tensor for an attention layer, and a tuple of them for a recurrent one."""
    cache = layer.kv_cache
    return tuple(state.clone() for state in cache) if isinstance(cache, tuple) else cache.clone()


class StagingConnector(KvHandoffConnector):
    has_published_a_part = has_computed = False

    def _create_pages(self, layers, layout):
        self.page_tensors = layers
        if page_count := int(os.environ["STAGING_PAGE_COUNT"]):
            return StagedPages(layers, page_count)
        return super()._create_pages(layers, layout)

    def save_kv_layer(self, layer_name, cache, *arguments, **kwargs):
        self.last_cache, self.has_computed = cache, True
        while self.has_published_a_part and has_fault("hang_after_first_part"):
            time.sleep(0.01)
        if has_fault("slow_layers"):
            time.sleep(SLOW_LAYER_S)
        super().save_kv_layer(layer_name, cache, *arguments, **kwargs)
        sender = self._get_worker()._prefill
        if sender and sender._publications and sender._schedule.has_published_layers():
            get_path("early_layers").touch()

    def wait_for_save(self):
        for publication in self._get_connector_metadata().step.prefill.publications:
            self.has_published_a_part = publication.ended_attempt is None
            if has_fault("zero_last_layer"):
                self.last_cache[publication.pages.cache_indices] = 0
            if has_fault(f"zero_part_{publication.part_id[1]}"):
                for tensor in self.page_tensors:
                    tensor[publication.pages.cache_indices] = 0
        if has_fault("record_state") and self.has_computed:
            layers = self._vllm_config.compilation_config.static_forward_context
            groups = self._kv_cache_config.kv_cache_groups
            caches = [[copy_cache(layers[name]) for name in group.layer_names] for group in groups]
            torch.save(caches, get_path(f"caches-{get_tensor_model_parallel_rank()}.pt"))
        self.has_computed = False
        super().wait_for_save()

    def request_finished_all_groups(self, request, block_ids):
        if has_fault("record_state"):
            torch.save(block_ids, get_path("block_ids.pt"))
        return super().request_finished_all_groups(request, block_ids)
