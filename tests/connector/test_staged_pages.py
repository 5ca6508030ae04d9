"""The copies between a cache and its staging memory."""

import pytest
import torch

from kvhandoff.vllm._messages import PageMapping
from kvhandoff.vllm._pages import StagedPages, stack_layers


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
    pages.copy_to_host(PageMapping([4, 1, 3], [0, 1, 3]))
    pages.copy_to_device(PageMapping([5, 0, 2], [0, 1, 3]))
    assert torch.equal(torch.cat(layers, 1), expected)
