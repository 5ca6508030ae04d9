"""The copies between a cache and its staging memory."""

import pytest
import torch

from kvhandoff.vllm._pages import LayerCopy, Run, StagedPages, stack_layers
from kvhandoff.vllm._staging_allocator import StagingAllocator


def create_bytes(*shape):
    return torch.randint(256, shape, dtype=torch.uint8)


def select_layers(*indices):
    layers = create_bytes(5, 6, 16)
    return [layers[index] for index in indices]


@pytest.mark.parametrize(
    ("layers", "expected_layer_counts"),
    [
        (select_layers(0, 1, 2, 3), [4]),
        (create_bytes(6, 4, 16).unbind(1), [4]),
        (select_layers(0, 1, 3, 4), [2, 2]),
        (select_layers(2, 1, 0), [1, 1, 1]),
        (select_layers(0, 1) + select_layers(2), [2, 1]),
        (create_bytes(6, 32).split([8, 8, 16], 1), [2, 1]),
    ],
    ids=["by layer", "by page", "gap", "descending", "two allocations", "two widths"],
)
def test_stacked_layers_are_copied_page_by_page(layers, expected_layer_counts):
    assert [stack.shape[1] for stack in stack_layers(layers)] == expected_layer_counts
    expected = torch.cat(layers, 1)
    expected[[5, 0, 2]] = expected[[4, 1, 3]]
    pages = StagedPages(layers, 4)
    ranges = [(0, 8, expected.shape[1] // 8)]
    pages.copy_to_host([LayerCopy([Run((4, 1), 0), Run((3,), 3)], ranges)])
    pages.copy_to_device([LayerCopy([Run((5, 0), 0), Run((2,), 3)], ranges)])
    assert torch.equal(torch.cat(layers, 1), expected)


@pytest.mark.parametrize(
    "block_range", [(0, 16, 4), (8, 8, 6), (20, 4, 9), (17, 3, 5), (34, 2, 3), (48, 16, 1)]
)
def test_range_of_a_run_is_staged_by_block_and_then_by_page(block_range):
    layers = select_layers(0, 1, 2, 4)
    cache = torch.cat(layers, 1)
    offset, block_bytes, block_count = block_range
    columns = slice(offset, offset + block_bytes * block_count)
    pages = StagedPages(layers, 5)
    pages.copy_to_host([LayerCopy([Run((4, 1, 3), 2)], [block_range])])
    expected = torch.zeros(5 * 64, dtype=torch.uint8)
    blocks = cache[[4, 1, 3], columns].view(3, block_count, block_bytes).transpose(0, 1)
    expected[2 * 64 + 3 * columns.start : 2 * 64 + 3 * columns.stop] = blocks.flatten()
    assert torch.equal(pages._staging, expected)
    pages.copy_to_device([LayerCopy([Run((5, 0, 2), 2)], [block_range])])
    cache[[5, 0, 2], columns] = cache[[4, 1, 3], columns]
    assert torch.equal(torch.cat(layers, 1), cache)


def test_recurrent_state_is_one_block_across_layers():
    layers = select_layers(0, 1, 3)
    pages = StagedPages(layers, 2)
    pages.copy_to_host([LayerCopy([Run((4,), 1)], [(0, 48, 1)])])
    assert torch.equal(pages._staging[48:], torch.cat(layers, 1)[4])


def test_allocator_prefers_consecutive_pages_and_uses_every_free_one():
    allocator = StagingAllocator(12)
    mappings = [allocator.map_pages([0] * page_count) for page_count in (1, 1, 2, 1, 7)]
    for index in (0, 2, 4):
        allocator.free_pages(mappings[index])
    assert allocator.map_pages([0] * 4).host_indices == [5, 6, 7, 8]
    assert allocator.count_free_pages() == 6
    assert allocator.map_pages([0] * 6).host_indices == [9, 10, 11, 0, 2, 3]
    assert not allocator.can_allocate(1)
