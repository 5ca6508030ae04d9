"""Publication of a step's first layers while it computes the others."""

import itertools
from types import SimpleNamespace

import pytest
import torch
from vllm.model_executor.layers.attention import Attention, MLAAttention

from handoffs import assert_transferred, create_prompt, run_decode, run_prefill, run_until_empty
from kvhandoff import _native
from kvhandoff.vllm import _cache_groups, _layer_schedule, _prefill_worker
from kvhandoff.vllm._layer_schedule import LayerPosition, LayerSchedule
from kvhandoff.vllm._prefill_worker import PrefillWorker
from synthetic_engine import LAYER_NAMES
from test_gpu_staging import (
    LAYER_COUNT,
    create_layers,
    run_worker,
    start_handoff,
    wait_for_load,
    wait_for_releases,
    wait_until,
)

MEBIBYTE = 1 << 20


def list_batch_ends(schedule, layer_indices):
    batches = [schedule.finish_layer(LayerPosition(0, index)) for index in layer_indices]
    return [batch[0].end_layer for batch in batches if batch]


@pytest.mark.parametrize(
    ("byte_count", "expected_ends"),
    [
        (300 * MEBIBYTE, [4, 8, 12, 16, 20, 24, 28, 30, 31]),
        (14 * MEBIBYTE, [10, 20, 30]),
        (2 * MEBIBYTE, []),
    ],
)
def test_batches_shrink_towards_the_last_layer_which_waits_for_the_step(byte_count, expected_ends):
    schedule = LayerSchedule([32], {0: byte_count})
    assert list_batch_ends(schedule, range(32)) == expected_ends
    assert schedule.finish_step() == {0: (max(expected_ends, default=0), _native.ALL_LAYERS)}


def test_layer_without_a_report_holds_back_the_later_ones_of_its_group_only():
    schedule = LayerSchedule([4, 4, 4], {0: 64 * MEBIBYTE, 1: 64 * MEBIBYTE})
    assert list_batch_ends(schedule, [0, 2, 3]) == [1]
    assert schedule.finish_layer(LayerPosition(1, 0)) == {1: (0, 1)}
    assert schedule.finish_layer(LayerPosition(2, 0)) == {}


def test_only_plain_attention_of_the_target_model_is_early(monkeypatch):
    class RewritingAttention(Attention):
        def forward(self):
            pass

    def create_layer(layer_class, shared_name=None):
        layer = layer_class.__new__(layer_class)
        torch.nn.Module.__init__(layer)
        layer.kv_sharing_target_layer_name = shared_name
        return layer

    layers = {
        "plain": create_layer(Attention),
        "latent": create_layer(MLAAttention),
        "shared": create_layer(Attention),
        "unknown": create_layer(RewritingAttention),
        "recurrent": torch.nn.Identity(),
    }
    model = torch.nn.ModuleDict(layers)
    monkeypatch.setattr(_cache_groups, "find_model", lambda: model)
    layers["draft"] = create_layer(Attention, "shared")
    config = SimpleNamespace(
        parallel_config=SimpleNamespace(use_ubatching=False),
        compilation_config=SimpleNamespace(static_forward_context=layers),
    )
    assert _cache_groups.find_early_layers(config) == {"plain", "latent"}
    config.parallel_config.use_ubatching = True
    assert _cache_groups.find_early_layers(config) == set()


@pytest.mark.parametrize("early_names", [LAYER_NAMES, LAYER_NAMES[1:]], ids=["all", "later"])
@pytest.mark.parametrize("staging_page_count", [None, 64])
@pytest.mark.parametrize("rank_counts", [(1, 1), (2, 2)])
def test_engines_transfer_layers_in_batches(
    start_engine, monkeypatch, early_names, staging_page_count, rank_counts
):
    monkeypatch.setattr(_cache_groups, "find_early_layers", lambda _: set(early_names))
    monkeypatch.setattr(_layer_schedule, "MIN_BATCH_BYTES", 1)
    end_layers, publish_batches = set(), PrefillWorker._publish_batches

    def record_batches(worker, batches, wait_for_device):
        end_layers.update(batch.layers.end_layer for batch in batches)
        publish_batches(worker, batches, wait_for_device)

    monkeypatch.setattr(PrefillWorker, "_publish_batches", record_batches)
    prefill, decode = (
        start_engine(
            role, arguments={"tensor_parallel_size": count}, staging_page_count=staging_page_count
        )
        for role, count in zip(["kv_producer", "kv_consumer"], rank_counts, strict=True)
    )
    prompt = create_prompt(1000)
    run_decode(decode, prompt[:100], None)
    assert_transferred(run_decode(decode, prompt, run_prefill(prefill, prompt)))
    assert end_layers == {*range(1, len(LAYER_NAMES)), _native.ALL_LAYERS}
    run_until_empty(prefill, decode)


@pytest.fixture
def workers(resources):
    """Each staged worker with its layers, in host memory."""
    all_layers = [create_layers("LBHNC", "cpu", page_count=16) for _ in range(2)]
    return [
        (resources.enter_context(run_worker(layers, is_producer, progress_timeout=60)), layers)
        for layers, is_producer in zip(all_layers, [True, False], strict=True)
    ]


def test_layers_arrive_before_the_step_ends(workers):
    (prefill, source_layers), (decode, destination_layers) = workers
    source_pages, destination_pages = [9, 3, 4, 12, 1, 0, 7, 8], [2, 15, 6, 5, 11]

    def has_arrived(index):
        expected = source_layers[index][source_pages[3:]]
        return torch.equal(destination_layers[index][destination_pages], expected)

    def run_model():
        for index, layer in enumerate(source_layers):
            layer.fill_(index + 1).add_(torch.rand(len(layer), *layer.shape[1:3], 1))
            prefill.finish_layer(str(index))
        wait_until(lambda: has_arrived(23))
        assert not any(load.is_done for load in decode.take_report().loads)

    staging_pages = [0, 1, 2, 3, 4, 9, 10, 6]
    pages = source_pages, destination_pages, staging_pages
    part_count = start_handoff(prefill, decode, *pages, run_model, is_load_first=True)
    assert wait_for_load(decode).failure is None
    assert all(has_arrived(index) for index in range(LAYER_COUNT))
    wait_for_releases(prefill, part_count)


def test_layer_that_runs_twice_fails_the_load_and_ends_early_publication(workers):
    (prefill, source_layers), (decode, destination_layers) = workers
    pages = list(range(8))

    def run_model():
        for value in (1, 2):
            for index, layer in enumerate(source_layers):
                layer.fill_(value)
                prefill.finish_layer(str(index))

    for is_first in (True, False):
        part_count = start_handoff(prefill, decode, pages, pages, pages, run_model, True)
        assert (wait_for_load(decode).failure is not None) == is_first
        wait_for_releases(prefill, part_count)
    assert all((layer[pages] == 2).all() for layer in destination_layers)


def test_long_step_publishes_layers_only_shortly_before_its_end(start_engine, monkeypatch):
    """A load that has its first layer would stall while the step computes the next."""
    monkeypatch.setattr(_cache_groups, "find_early_layers", lambda _: set(LAYER_NAMES))
    monkeypatch.setattr(_layer_schedule, "MIN_BATCH_BYTES", 1)
    clock = itertools.count(step=60)
    monkeypatch.setattr(_prefill_worker, "time", SimpleNamespace(monotonic=lambda: next(clock)))
    end_layers, publish_layers = set(), _native.PagedSender.publish_layers

    def record_layers(sender, part_id, host_indices, end_layer):
        end_layers.add(end_layer)
        publish_layers(sender, part_id, host_indices, end_layer)

    monkeypatch.setattr(_native.PagedSender, "publish_layers", record_layers)
    prefill = start_engine("kv_producer", staging_page_count=64)
    decode = start_engine("kv_consumer", staging_page_count=64)
    prompt = create_prompt(1000)
    assert_transferred(run_decode(decode, prompt, run_prefill(prefill, prompt)))
    assert end_layers == {_native.ALL_LAYERS}
    run_until_empty(prefill, decode)
