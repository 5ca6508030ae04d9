"""A worker's KV cache as the library's blocks: in place, or staged through pinned host memory.

The bytes of a transfer are ordered by page, and within a page by layer.
"""

import itertools
from collections.abc import Callable, Iterator, Sequence
from typing import Protocol

import torch

from kvhandoff import Blocks, PagedCache
from kvhandoff.vllm._messages import Transfer

# A larger chunk needs fewer kernel launches, but delays the first byte and takes device memory.
STAGING_CHUNK_BYTES = 64 << 20

# Blocks until the device has run the work that was queued before the function was created.
DeviceWait = Callable[[], None]


def view_pages(layer: torch.Tensor, page_count: int) -> torch.Tensor:
    """Returns the bytes of `layer` as a view with the shape [page, byte].

    The first axis of `layer` is the page, or an equal part of a page if the attention kernel has a
    smaller block size. Raises ValueError unless each page is one contiguous range.
    """
    parts_per_page, remainder = divmod(len(layer), page_count)
    part = layer[0]
    axes = zip(part.shape, part.stride(), strict=True)
    is_part_contiguous = 1 + sum((size - 1) * stride for size, stride in axes) == part.numel()
    are_parts_adjacent = parts_per_page == 1 or layer.stride(0) == part.numel()
    if remainder or not is_part_contiguous or not are_parts_adjacent:
        raise ValueError(
            f"a layer with shape {tuple(layer.shape)} and strides {layer.stride()} is not "
            f"{page_count} contiguous pages; set VLLM_KV_CACHE_LAYOUT to LBHNC or LBNHC"
        )
    shape = page_count, parts_per_page * part.numel()
    return layer.as_strided(shape, (parts_per_page * layer.stride(0), 1)).view(torch.uint8)


class Pages(Protocol):
    # The host memory that the library reads and writes.
    host_cache: PagedCache
    staging_page_count: int | None

    def select_blocks(self, transfer: Transfer) -> Blocks: ...

    def prepare_thread(self) -> None:
        """Call it first on the thread that copies and waits."""

    def record_device_work(self) -> DeviceWait:
        """Call it on the model's thread."""

    def copy_to_host(self, transfer: Transfer) -> Iterator[int]:
        """Yields the number of leading bytes that `select_blocks` holds, as that number grows."""

    def copy_to_device(self, transfer: Transfer) -> None: ...


class HostPages:
    """A cache in host memory, which the library accesses in place."""

    staging_page_count: int | None = None

    def __init__(self, layers: Sequence[torch.Tensor]) -> None:
        self.host_cache = PagedCache(layers, page_axis=0)

    def select_blocks(self, transfer: Transfer) -> Blocks:
        return self.host_cache.select_pages(transfer.page_indices)

    def prepare_thread(self) -> None:
        pass

    def record_device_work(self) -> DeviceWait:
        return lambda: None

    def copy_to_host(self, transfer: Transfer) -> Iterator[int]:
        yield len(transfer.page_indices) * self.host_cache.page_bytes

    def copy_to_device(self, transfer: Transfer) -> None:
        pass


class StagedPages:
    """A cache in device memory. The copies run on a stream of their own, one thread at a time."""

    def __init__(self, layers: Sequence[torch.Tensor], staging_page_count: int) -> None:
        self.staging_page_count: int | None = staging_page_count
        device = layers[0].device
        self._device = torch.get_device_module(device)
        self._stream = self._device.Stream()
        # Indexing kernels move one element for each thread, so wide elements are faster.
        self._layers = [layer.view(torch.int64) for layer in layers]
        self._layer_widths = [layer.shape[1] for layer in self._layers]
        page_width = sum(self._layer_widths)
        self._staging = torch.empty(
            (staging_page_count, page_width),
            dtype=torch.int64,
            device="cpu",
            pin_memory=device.type != "cpu",
        )
        self.host_cache = PagedCache([self._staging.numpy()], page_axis=0)
        chunk_page_count = max(1, STAGING_CHUNK_BYTES // self.host_cache.page_bytes)
        self._chunk = self._layers[0].new_empty((chunk_page_count, page_width))

    def select_blocks(self, transfer: Transfer) -> Blocks:
        return self.host_cache.select_pages(transfer.staging_indices)

    def prepare_thread(self) -> None:
        # A new thread would use device 0, and create a context on another rank's GPU.
        self._device.set_device(self._chunk.device)

    def record_device_work(self) -> DeviceWait:
        # Without `blocking`, the wait would spin on a core for as long as the device computes.
        event = self._device.Event(blocking=True) if self._chunk.is_cuda else self._device.Event()
        event.record()
        return event.synchronize

    def copy_to_host(self, transfer: Transfer) -> Iterator[int]:
        copied_bytes = 0
        for page_indices, staging_indices in self._split_into_chunks(transfer):
            with self._device.stream(self._stream), torch.inference_mode():
                indices = self._chunk.new_tensor(page_indices)
                for layer, chunk_columns in self._pair_layers(len(page_indices)):
                    torch.index_select(layer, 0, indices, out=chunk_columns)
                for chunk_run, staging_run in self._pair_runs(staging_indices):
                    staging_run.copy_(chunk_run, non_blocking=True)
                self.record_device_work()()
            copied_bytes += len(page_indices) * self.host_cache.page_bytes
            yield copied_bytes

    def copy_to_device(self, transfer: Transfer) -> None:
        with self._device.stream(self._stream), torch.inference_mode():
            for page_indices, staging_indices in self._split_into_chunks(transfer):
                indices = self._chunk.new_tensor(page_indices)
                for chunk_run, staging_run in self._pair_runs(staging_indices):
                    chunk_run.copy_(staging_run, non_blocking=True)
                for layer, chunk_columns in self._pair_layers(len(page_indices)):
                    layer.index_copy_(0, indices, chunk_columns)
            self.record_device_work()()

    def _split_into_chunks(self, transfer: Transfer) -> Iterator[tuple[list[int], list[int]]]:
        for begin in range(0, len(transfer.page_indices), len(self._chunk)):
            end = begin + len(self._chunk)
            yield transfer.page_indices[begin:end], transfer.staging_indices[begin:end]

    def _pair_layers(self, page_count: int) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Yields each layer, and its columns of the first `page_count` pages of the chunk."""
        return zip(self._layers, self._chunk[:page_count].split(self._layer_widths, 1), strict=True)

    def _pair_runs(self, staging_indices: list[int]) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Yields each run of consecutive staging pages, after its range of the chunk buffer."""
        runs = itertools.groupby(enumerate(staging_indices), key=lambda pair: pair[1] - pair[0])
        for offset, run in runs:
            chunk_indices = [chunk_index for chunk_index, _ in run]
            begin, end = chunk_indices[0], chunk_indices[-1] + 1
            yield self._chunk[begin:end], self._staging[begin + offset : end + offset]
