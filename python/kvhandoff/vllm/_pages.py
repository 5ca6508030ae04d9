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
STAGING_CHUNK_BYTES = 32 << 20

# Blocks until the device has run the work that was queued before the function was created.
DeviceWait = Callable[[], None]


def view_pages(layers: Sequence[torch.Tensor], page_count: int) -> torch.Tensor:
    """Returns the bytes of `layers` as one view with the shape [page, layer, byte].

    The first axis of each layer is the page, or an equal part of a page if the attention kernel
    has a smaller block size. Raises ValueError unless a layer's page is one contiguous range and
    the layers are evenly spaced in one allocation.
    """
    first = layers[0]
    part_count, remainder = divmod(first.shape[0], page_count)
    part = first[0]
    part_extent = 1 + sum(
        (size - 1) * stride for size, stride in zip(part.shape, part.stride(), strict=True)
    )
    if (
        remainder
        or part_extent != part.numel()
        or (part_count > 1 and first.stride(0) != part_extent)
    ):
        raise ValueError(
            f"a layer with shape {tuple(first.shape)} and strides {first.stride()} is not "
            f"{page_count} contiguous pages; set VLLM_KV_CACHE_LAYOUT to LBHNC or LBNHC"
        )
    layer_stride = layers[1].data_ptr() - first.data_ptr() if len(layers) > 1 else 1
    for index, layer in enumerate(layers):
        if (
            layer_stride <= 0
            or (layer.shape, layer.stride(), layer.dtype)
            != (first.shape, first.stride(), first.dtype)
            or layer.untyped_storage().data_ptr() != first.untyped_storage().data_ptr()
            or layer.data_ptr() != first.data_ptr() + index * layer_stride
        ):
            raise ValueError(f"layer {index} is not laid out like layer 0 in the same allocation")
    element_bytes = first.element_size()
    return torch.empty(0, dtype=torch.uint8, device=first.device).set_(
        first.untyped_storage(),
        first.storage_offset() * element_bytes,
        (page_count, len(layers), part_count * part_extent * element_bytes),
        (part_count * first.stride(0) * element_bytes, layer_stride, 1),
    )


class Pages(Protocol):
    # The host memory that the library reads and writes.
    host_cache: PagedCache
    staging_page_count: int | None

    def select_blocks(self, transfer: Transfer) -> Blocks: ...

    def record_device_work(self) -> DeviceWait:
        """Call it on the model's thread."""

    def copy_to_host(self, transfer: Transfer) -> Iterator[int]:
        """Yields the number of leading bytes that `select_blocks` holds, as that number grows."""

    def copy_to_device(self, transfer: Transfer) -> None: ...


class HostPages:
    """A cache in host memory, which the library accesses in place."""

    staging_page_count: int | None = None

    def __init__(self, pages: torch.Tensor) -> None:
        self.host_cache = PagedCache(pages.unbind(1), page_axis=0)

    def select_blocks(self, transfer: Transfer) -> Blocks:
        return self.host_cache.select_pages(transfer.page_indices)

    def record_device_work(self) -> DeviceWait:
        return lambda: None

    def copy_to_host(self, transfer: Transfer) -> Iterator[int]:
        yield len(transfer.page_indices) * self.host_cache.page_bytes

    def copy_to_device(self, transfer: Transfer) -> None:
        pass


class StagedPages:
    """A cache in device memory. The copies run on a stream of their own, one thread at a time."""

    def __init__(self, pages: torch.Tensor, staging_page_count: int) -> None:
        self.staging_page_count: int | None = staging_page_count
        self._device = torch.get_device_module(pages.device)
        self._stream = self._device.Stream()
        # Indexing kernels move one element for each thread, so wide elements are faster.
        self._pages = pages.view(torch.int64)
        page_shape = self._pages.shape[1:]
        staging = torch.empty(
            (staging_page_count, *page_shape),
            dtype=torch.int64,
            device="cpu",
            pin_memory=pages.device.type != "cpu",
        )
        self._staging = staging
        self.host_cache = PagedCache([staging.view(torch.uint8).flatten(1)], page_axis=0)
        chunk_page_count = max(1, STAGING_CHUNK_BYTES // self.host_cache.page_bytes)
        self._chunk = self._pages.new_empty((chunk_page_count, *page_shape))

    def select_blocks(self, transfer: Transfer) -> Blocks:
        return self.host_cache.select_pages(transfer.staging_indices)

    def record_device_work(self) -> DeviceWait:
        event = self._device.Event()
        event.record()
        return event.synchronize

    def copy_to_host(self, transfer: Transfer) -> Iterator[int]:
        copied_bytes = 0
        for page_indices, staging_indices in self._split_into_chunks(transfer):
            with self._device.stream(self._stream), torch.inference_mode():
                indices = self._pages.new_tensor(page_indices)
                torch.index_select(self._pages, 0, indices, out=self._chunk[: len(indices)])
                for chunk_run, staging_run in self._pair_runs(staging_indices):
                    staging_run.copy_(chunk_run, non_blocking=True)
                self.record_device_work()()
            copied_bytes += len(page_indices) * self.host_cache.page_bytes
            yield copied_bytes

    def copy_to_device(self, transfer: Transfer) -> None:
        with self._device.stream(self._stream), torch.inference_mode():
            for page_indices, staging_indices in self._split_into_chunks(transfer):
                indices = self._pages.new_tensor(page_indices)
                for chunk_run, staging_run in self._pair_runs(staging_indices):
                    chunk_run.copy_(staging_run, non_blocking=True)
                self._pages.index_copy_(0, indices, self._chunk[: len(indices)])
            self.record_device_work()()

    def _split_into_chunks(self, transfer: Transfer) -> Iterator[tuple[list[int], list[int]]]:
        for begin in range(0, len(transfer.page_indices), len(self._chunk)):
            end = begin + len(self._chunk)
            yield transfer.page_indices[begin:end], transfer.staging_indices[begin:end]

    def _pair_runs(self, staging_indices: list[int]) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Yields each run of consecutive staging pages, after its range of the chunk buffer."""
        runs = itertools.groupby(enumerate(staging_indices), key=lambda pair: pair[1] - pair[0])
        for offset, run in runs:
            chunk_indices = [chunk_index for chunk_index, _ in run]
            begin, end = chunk_indices[0], chunk_indices[-1] + 1
            yield self._chunk[begin:end], self._staging[begin + offset : end + offset]
