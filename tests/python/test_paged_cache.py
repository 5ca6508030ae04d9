import gc
import weakref

import numpy as np
import pytest

from helpers import TIMEOUT, publish_blocks, transfer_blocks
from kvhandoff import Blocks, PagedCache

PAGE_COUNT = 12


class DlpackOnly:
    """Lacks the buffer protocol, as a torch.Tensor does."""

    def __init__(self, array):
        self.array = array

    def __dlpack__(self):
        return self.array.__dlpack__()


def allocate_pages_first(page_shapes):
    layers = [np.zeros((PAGE_COUNT, *shape), np.uint16) for shape in page_shapes]
    return layers, 0


def allocate_pages_second(page_shapes):
    return [np.zeros((shape[0], PAGE_COUNT, *shape[1:]), np.uint16) for shape in page_shapes], 1


def allocate_padded(page_shapes):
    return [
        np.zeros((PAGE_COUNT, halves + 1, tokens + 3, size), np.uint16)[:, :halves, :tokens]
        for halves, tokens, size in page_shapes
    ], 0


def allocate_interleaved(page_shapes):
    """All layers of a page are adjacent in one allocation."""
    sizes = [np.prod(shape) for shape in page_shapes]
    parts = np.split(np.zeros((PAGE_COUNT, sum(sizes)), np.uint16), np.cumsum(sizes)[:-1], axis=1)
    return [
        part.reshape(PAGE_COUNT, *shape) for part, shape in zip(parts, page_shapes, strict=True)
    ], 0


LAYOUTS = [allocate_pages_first, allocate_pages_second, allocate_padded, allocate_interleaved]


def fill_layers(layers):
    generator = np.random.default_rng(1)
    for layer in layers:
        layer[...] = generator.integers(1, 65536, layer.shape)


@pytest.mark.parametrize("wrap_layer", [lambda layer: layer, DlpackOnly], ids=["buffer", "dlpack"])
@pytest.mark.parametrize("allocate_destination", LAYOUTS)
@pytest.mark.parametrize("allocate_source", LAYOUTS)
def test_pages_move_between_any_two_layouts(
    source, loader, allocate_source, allocate_destination, wrap_layer
):
    page_shapes = [(2, 16, 24), (2, 16, 8), (2, 16, 40)]
    layers, page_axis = allocate_source(page_shapes)
    destination_layers, destination_axis = allocate_destination(page_shapes)
    fill_layers(layers)
    cache = PagedCache([*map(wrap_layer, layers)], page_axis=page_axis, block_bytes=256)
    destination = PagedCache(
        [*map(wrap_layer, destination_layers)], page_axis=destination_axis, block_bytes=256
    )
    transfer_blocks(
        source, loader, cache.select_pages([11, 0, 5]), destination.select_pages([2, 9, 3])
    )
    for layer, destination_layer in zip(layers, destination_layers, strict=True):
        pages = np.moveaxis(layer, page_axis, 0)
        expected = np.zeros_like(pages)
        expected[[2, 9, 3]] = pages[[11, 0, 5]]
        assert np.array_equal(np.moveaxis(destination_layer, destination_axis, 0), expected)


def test_load_after_a_prefix_hit_writes_only_the_missing_pages(source, loader):
    layers, _ = allocate_pages_second([(2, 16, 8)] * 3)
    destination_layers, _ = allocate_pages_second([(2, 16, 8)] * 3)
    fill_layers(layers)
    cache = PagedCache(layers, page_axis=1)
    assert (cache.block_bytes, cache.blocks_per_page, cache.page_bytes) == (256, 6, 1536)
    offer = publish_blocks(source, cache.select_pages([7, 1, 4, 2]))
    destination = PagedCache(destination_layers, page_axis=1).select_pages([5, 6])
    load = loader.start_load(offer.ticket, destination, first_block_index=2 * cache.blocks_per_page)
    load.wait(TIMEOUT)
    assert offer.wait(TIMEOUT) is True
    expected = np.zeros_like(layers)
    expected[:, :, [5, 6]] = np.array(layers)[:, :, [4, 2]]
    assert np.array_equal(destination_layers, expected)


def test_blocks_keep_a_dlpack_tensor_alive_and_then_release_it():
    array = np.zeros((4, 8))
    reference = weakref.ref(array)
    blocks = PagedCache([DlpackOnly(array)], page_axis=0).select_pages([1])
    del array
    gc.collect()
    assert reference() is not None
    del blocks
    assert reference() is None


LAYER = np.zeros((4, 6, 8), np.uint8)


@pytest.mark.parametrize(
    ("create_blocks", "message"),
    [
        (lambda: Blocks.from_pages([np.zeros((2, 8, 4), np.uint8)], 8, [5, 6]), r"\(2, 8, 4\)"),
        (lambda: Blocks.from_pages([np.zeros((1, 2, 8, 4), np.uint8)], 4, [5]), r"\(1, 2, 8, 4\)"),
        (lambda: Blocks.from_pages([np.zeros(8, object)], 8, [5, 6]), "Python objects"),
        (lambda: Blocks.from_buffer(np.zeros(8, [("field", object)]), 8), "Python objects"),
        (lambda: PagedCache([], page_axis=0), "layers is empty"),
        (lambda: PagedCache([LAYER], page_axis=3), "lacks that axis"),
        (lambda: PagedCache([LAYER], page_axis=[0, 1]), "2 entries for 1 layers"),
        (lambda: PagedCache([LAYER, np.zeros((5, 8))], page_axis=0), "lacks the 4 pages"),
        (lambda: PagedCache([LAYER.transpose(0, 2, 1)], page_axis=0), "memory order"),
        (lambda: PagedCache([LAYER[::-1]], page_axis=0), "run backwards"),
        (lambda: PagedCache([LAYER, LAYER], page_axis=0), "shares memory"),
        (lambda: PagedCache([LAYER[:3], LAYER[1:]], page_axis=0), "shares memory"),
        (lambda: PagedCache([LAYER], page_axis=0, block_bytes=5), "divisor of 48"),
        (lambda: PagedCache([LAYER], page_axis=0).select_pages([4]), "page index 4 is outside"),
        (lambda: PagedCache([LAYER], page_axis=0).select_pages([1, 1]), "repeats 1"),
        (lambda: PagedCache([LAYER], page_axis=0).select_pages([]), "total_bytes"),
    ],
)
def test_layout_that_would_select_other_bytes_is_rejected(create_blocks, message):
    with pytest.raises(ValueError, match=message):
        create_blocks()


def test_bfloat16_tensors_move_as_they_are(source, loader):
    torch = pytest.importorskip("torch")
    layers = [torch.randn(2, PAGE_COUNT, 16, 4, 8).bfloat16() for _ in range(2)]
    destination_layers = [torch.zeros_like(layer) for layer in layers]
    transfer_blocks(
        source,
        loader,
        PagedCache(layers, page_axis=1).select_pages([5, 6]),
        PagedCache(destination_layers, page_axis=1).select_pages([1, 0]),
    )
    expected = torch.zeros_like(torch.stack(layers))
    expected[:, :, [1, 0]] = torch.stack(layers)[:, :, [5, 6]]
    assert torch.equal(torch.stack(destination_layers), expected)
