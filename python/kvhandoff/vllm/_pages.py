"""A worker's KV cache as the library's blocks: in place, or staged through pinned host memory."""

import functools
import itertools
import math
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple, Protocol

import torch

from kvhandoff import PagedCache, _native
from kvhandoff.vllm._messages import PageMapping
from kvhandoff.vllm._staging_memory import allocate_pinned_memory

# A larger chunk needs fewer kernel launches, but delays the first byte and takes device memory.
STAGING_CHUNK_BYTES = 64 << 20

# Blocks until the device has run the work that was queued before the function was created.
DeviceWait = Callable[[], None]
# The offset, block_bytes and block_count of `BlockRange` in kvhandoff/paged/rank_cache.h.
BlockRange = tuple[int, int, int]
# Indexing kernels move one element for each thread, so wide elements are faster.
ELEMENT_TYPES = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64}


class Run(NamedTuple):
    """Pages of one part that have consecutive staging pages. `RankCache` describes their order."""

    cache_indices: tuple[int, ...]
    staging_index: int


class LayerCopy(NamedTuple):
    """Some layers of one part."""

    runs: list[Run]
    ranges: list[BlockRange]

    def count_bytes(self) -> int:
        page_count = sum(len(run.cache_indices) for run in self.runs)
        return page_count * sum(block_bytes * count for _, block_bytes, count in self.ranges)


class RangeViews(NamedTuple):
    # The start of the chunk buffer, with the bytes in the order of the staging memory.
    chunk: torch.Tensor
    # Views of the cache and of `chunk`, with the shape [page, layer, block, element].
    pairs: list[tuple[torch.Tensor, torch.Tensor]]


def list_runs(cache: _native.RankCache, pages: PageMapping) -> list[Run]:
    """`pages` is one whole part."""
    offsets = itertools.accumulate(cache.list_runs(pages.host_indices), initial=0)
    return [
        Run(tuple(pages.cache_indices[begin:end]), pages.host_indices[begin])
        for begin, end in itertools.pairwise(offsets)
    ]


def view_pages(layer: torch.Tensor, page_count: int, page_bytes: int) -> torch.Tensor:
    """Returns the bytes of `layer` and its padding, as a view with the shape [page, byte].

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
    view = layer.as_strided(shape, (parts_per_page * layer.stride(0), 1)).view(torch.uint8)
    if not view.shape[1] <= page_bytes <= view.stride(0):
        raise ValueError(f"page_bytes is {page_bytes}, but a layer's page has {view.shape[1]}")
    return view.as_strided((page_count, page_bytes), view.stride())


def merge_pages(views: dict[str, torch.Tensor]) -> tuple[list[torch.Tensor], dict[str, int]]:
    """Returns disjoint tensors that cover `views`, and each view's offset in the concatenation of
    their pages. Views overlap because a page can belong to any cache group."""
    tensors: list[torch.Tensor] = []
    offsets = {}
    for name, view in sorted(views.items(), key=lambda item: item[1].data_ptr()):
        last = tensors[-1] if tensors else view
        offset = view.data_ptr() - last.data_ptr()
        if not tensors or offset > last.shape[1] or view.stride() != last.stride():
            tensors.append(view)
            offset = 0
        elif offset + view.shape[1] > last.shape[1]:
            tensors[-1] = last.as_strided((len(last), offset + view.shape[1]), last.stride())
        offsets[name] = sum(tensor.shape[1] for tensor in tensors[:-1]) + offset
    return tensors, offsets


def stack_layers(layers: Sequence[torch.Tensor]) -> list[torch.Tensor]:
    """Returns views with the shape [page, layer, element] that have `layers` in order.

    Equally spaced layers of one allocation share a view, so that one PyTorch call copies them all.
    Each call releases the GIL, and may wait for milliseconds to get it back.
    """
    stacks: list[torch.Tensor] = []
    for _, run in itertools.groupby(
        layers, key=lambda layer: (layer.untyped_storage().data_ptr(), layer.shape, layer.stride())
    ):
        first_layer, *other_layers = run
        stacks.append(first_layer.unsqueeze(1))
        for layer in other_layers:
            page_count, layer_count, width = stacks[-1].shape
            offset = layer.storage_offset() - stacks[-1].storage_offset()
            spacing = offset if layer_count == 1 else stacks[-1].stride(1)
            if spacing > 0 and offset == layer_count * spacing:
                shape = page_count, layer_count + 1, width
                stacks[-1] = stacks[-1].as_strided(shape, (layer.stride(0), spacing, 1))
            else:
                stacks.append(layer.unsqueeze(1))
    return stacks


def slice_stacks(stacks: Sequence[torch.Tensor], begin: int, end: int) -> Iterator[torch.Tensor]:
    """Yields the views of `stacks` that have the elements [begin, end) of a page, in order."""
    for stack in stacks:
        _, layer_count, width = stack.shape
        offset, stack_end = max(begin, 0), min(end, layer_count * width)
        while offset < stack_end:
            layer, start = divmod(offset, width)
            whole_count = 0 if start else (stack_end - offset) // width
            view = stack[:, layer : layer + max(whole_count, 1), start : start + stack_end - offset]
            offset += view.shape[1] * view.shape[2]
            yield view
        begin, end = begin - layer_count * width, end - layer_count * width


def create_range_views(
    stacks: Sequence[torch.Tensor], chunk: torch.Tensor, block_range: BlockRange, page_count: int
) -> RangeViews:
    offset, block_bytes, block_count = block_range
    pairs, chunk_offset = [], 0
    for view in slice_stacks(stacks, offset, offset + block_bytes * block_count):
        _, layer_count, width = view.shape
        # Only the one block of a recurrent state spans layers. It has one page, and so no order.
        width = min(block_bytes, width)
        dtype = ELEMENT_TYPES[
            math.gcd(8, width, chunk_offset, view.storage_offset(), *view.stride()[:2])
        ]
        cache_view = view.view(dtype).unflatten(2, (-1, width // dtype.itemsize))
        chunk_end = chunk_offset + page_count * layer_count * view.shape[2]
        shape = layer_count, -1, page_count, cache_view.shape[3]
        chunk_view = chunk[chunk_offset:chunk_end].view(dtype).view(shape).permute(2, 0, 1, 3)
        pairs.append((cache_view, chunk_view))
        chunk_offset = chunk_end
    return RangeViews(chunk[:chunk_offset], pairs)


class Pages(Protocol):
    # The host memory that the library reads and writes.
    host_cache: PagedCache
    staging_page_count: int | None
    # As for `RankCache`.
    max_run_pages: int

    def prepare_thread(self) -> None:
        """Call it first on the thread that copies and waits."""

    def record_device_work(self) -> DeviceWait:
        """Call it on the model's thread."""

    def copy_to_host(self, copies: Sequence[LayerCopy]) -> None:
        """Returns when the copy has ended."""

    def copy_to_device(self, copies: Sequence[LayerCopy]) -> None:
        """Returns when the copy has ended."""


def prepare_copy_thread(pages: Pages) -> None:
    pages.prepare_thread()
    # On CPUs, OpenMP pins the model's thread to one core, which this thread has inherited.
    if os.environ.keys() & {"GOMP_CPU_AFFINITY", "KMP_AFFINITY", "OMP_PLACES"}:
        os.sched_setaffinity(0, os.sched_getaffinity(os.getppid()))


class HostPages:
    """A cache in host memory, which the library accesses in place."""

    staging_page_count: int | None = None
    max_run_pages = 1

    def __init__(self, layers: Sequence[torch.Tensor]) -> None:
        self.host_cache = PagedCache(layers, page_axis=0)

    def prepare_thread(self) -> None:
        pass

    def record_device_work(self) -> DeviceWait:
        return lambda: None

    def copy_to_host(self, copies: Sequence[LayerCopy]) -> None:
        pass

    def copy_to_device(self, copies: Sequence[LayerCopy]) -> None:
        pass


class StagedPages:
    """A cache in device memory. The copies run on a stream of their own, one thread at a time."""

    def __init__(self, layers: Sequence[torch.Tensor], staging_page_count: int) -> None:
        self.staging_page_count: int | None = staging_page_count
        device = layers[0].device
        self._device = torch.get_device_module(device)
        self._stream = self._device.Stream()
        page_bytes = sum(layer.shape[1] for layer in layers)
        self._staging = allocate_pinned_memory(staging_page_count * page_bytes, device)
        self.host_cache = PagedCache([self._staging.view(-1, page_bytes).numpy()], page_axis=0)
        self.max_run_pages = max(1, STAGING_CHUNK_BYTES // page_bytes)
        self._chunk = chunk = layers[0].new_empty(self.max_run_pages * page_bytes)
        # Each part is copied in several batches, and each PyTorch call releases the GIL.
        self._get_indices = functools.lru_cache(1024)(
            lambda indices: chunk.new_tensor(indices, dtype=torch.int64)
        )
        self._get_views = functools.lru_cache(4096)(
            functools.partial(create_range_views, stack_layers(layers), chunk)
        )
        self._chunk_lock = threading.Lock()

    def prepare_thread(self) -> None:
        # A new thread would use device 0, and create a context on another rank's GPU.
        self._device.set_device(self._chunk.device)

    def record_device_work(self) -> DeviceWait:
        # Without `blocking`, the wait would spin on a core for as long as the device computes.
        event = self._device.Event(blocking=True) if self._chunk.is_cuda else self._device.Event()
        event.record()
        return event.synchronize

    def copy_to_host(self, copies: Sequence[LayerCopy]) -> None:
        with self._chunk_lock, self._device.stream(self._stream), torch.inference_mode():
            for indices, views, staging in self._list_ranges(copies):
                for cache_view, chunk_view in views.pairs:
                    torch.index_select(cache_view, 0, indices, out=chunk_view)
                staging.copy_(views.chunk, non_blocking=True)
            self.record_device_work()()

    def copy_to_device(self, copies: Sequence[LayerCopy]) -> None:
        with self._chunk_lock, self._device.stream(self._stream), torch.inference_mode():
            for indices, views, staging in self._list_ranges(copies):
                views.chunk.copy_(staging, non_blocking=True)
                for cache_view, chunk_view in views.pairs:
                    cache_view.index_copy_(0, indices, chunk_view)
            self.record_device_work()()

    def _list_ranges(
        self, copies: Sequence[LayerCopy]
    ) -> Iterator[tuple[torch.Tensor, RangeViews, torch.Tensor]]:
        """Yields each range of each run: its cache pages, its views, and its staging bytes."""
        for runs, ranges in copies:
            for cache_indices, staging_index in runs:
                indices, page_count = self._get_indices(cache_indices), len(cache_indices)
                for block_range in ranges:
                    views = self._get_views(block_range, page_count)
                    begin = staging_index * self.host_cache.page_bytes + page_count * block_range[0]
                    yield indices, views, self._staging[begin : begin + len(views.chunk)]
