import array
import mmap

import numpy as np
import pytest

from helpers import (
    BLOCK_BYTES,
    TOTAL_BYTES,
    create_payload,
    publish_blocks,
    transfer_blocks,
    wrap_buffer,
)
from kvhandoff import Blocks


@pytest.mark.parametrize(
    "allocate",
    [
        bytearray,
        lambda size: mmap.mmap(-1, size),
        lambda size: array.array("B", bytes(size)),
        lambda size: np.zeros(size, np.uint8),
        lambda size: memoryview(bytearray(size + 3))[3:],
    ],
)
def test_loads_into_any_buffer(source, loader, allocate):
    payload, destination = create_payload(), allocate(TOTAL_BYTES)
    transfer_blocks(source, loader, wrap_buffer(payload), wrap_buffer(destination))
    assert bytes(destination) == payload


def test_pages_land_at_their_indices_and_nowhere_else(source, loader):
    cache = np.random.default_rng(1).random((3, 20, 512))
    destination = np.zeros_like(cache)
    page_bytes = cache[0, 0].nbytes
    transfer_blocks(
        source,
        loader,
        Blocks.from_pages(list(cache), page_bytes, [19, 0, 7]),
        Blocks.from_pages(list(destination), page_bytes, np.array([2, 11, 5])),
    )
    expected = np.zeros_like(cache)
    expected[:, [2, 11, 5]] = cache[:, [19, 0, 7]]
    assert np.array_equal(destination, expected)


def test_list_of_buffers_may_end_with_a_short_block(source, loader):
    payload = create_payload()
    buffers = [bytearray(BLOCK_BYTES) for _ in range(10)] + [bytearray(123)]
    transfer_blocks(source, loader, wrap_buffer(payload), Blocks.from_buffers(buffers))
    assert b"".join(buffers) == payload


@pytest.mark.parametrize(
    ("create_blocks", "message"),
    [
        (lambda: Blocks.from_buffer(b"", 4), "total_bytes"),
        (lambda: Blocks.from_buffer(b"abcd", 0), "block_bytes"),
        (lambda: Blocks.from_buffer(np.zeros((4, 4))[:, 0], 8), "contiguous"),
        (lambda: Blocks.from_buffers([]), "block_bytes"),
        (lambda: Blocks.from_buffers([b"ab", b"a", b"ab"]), r"buffers\[1\] has 1 bytes"),
        (lambda: Blocks.from_buffers([b"ab", b"abc"]), r"buffers\[1\] has 3 bytes"),
        (lambda: Blocks.from_pages([b"abcde"], 2, [2]), "block index 2 is outside"),
        (lambda: Blocks.from_pages([b"abcd"], 2, [-1]), "block index -1 is outside"),
    ],
)
def test_bad_layout_is_rejected(create_blocks, message):
    with pytest.raises(ValueError, match=message):
        create_blocks()


@pytest.mark.parametrize(
    ("destination", "message"),
    [
        (Blocks.from_buffer(bytes(8), 4), "read-only"),
        (Blocks.from_pages([bytearray(8)], 4, [1, 1]), "overlapping"),
        (Blocks.from_buffer(bytearray(8), 2), "the ticket has 8 in blocks of 4"),
    ],
)
def test_bad_destination_is_rejected(source, loader, destination, message):
    offer = publish_blocks(source, Blocks.from_buffer(bytes(8), 4))
    with pytest.raises(ValueError, match=message):
        loader.start_load(offer.ticket, destination)
