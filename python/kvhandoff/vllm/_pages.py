"""A worker's KV cache as the library's blocks: in place, or staged through pinned host memory."""

import itertools
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from typing import Protocol

import torch

from kvhandoff import PagedCache
from kvhandoff.vllm._messages import PageMapping
from kvhandoff.vllm._staging_memory import allocate_pinned_memory

# A larger chunk needs fewer kernel launches, but delays the first byte and takes device memory.
STAGING_CHUNK_BYTES = 64 << 20

# Blocks until the device has run the work that was queued before the function was created.
DeviceWait = Callable[[], None]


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


class Pages(Protocol):
    # The host memory that the library reads and writes.
    host_cache: PagedCache
    staging_page_count: int | None

    def prepare_thread(self) -> None:
        """Call it first on the thread that copies and waits."""

    def record_device_work(self) -> DeviceWait:
        """Call it on the model's thread."""

    def copy_to_host(self, pages: PageMapping) -> None:
        """Returns when the copy has ended."""

    def copy_to_device(self, pages: PageMapping) -> None:
        """Returns when the copy has ended."""


def prepare_copy_thread(pages: Pages) -> None:
    pages.prepare_thread()
    # On CPUs, OpenMP pins the model's thread to one core, which this thread has inherited.
    if os.environ.keys() & {"GOMP_CPU_AFFINITY", "KMP_AFFINITY", "OMP_PLACES"}:
        os.sched_setaffinity(0, os.sched_getaffinity(os.getppid()))


class HostPages:
    """A cache in host memory, which the library accesses in place."""

    staging_page_count: int | None = None

    def __init__(self, layers: Sequence[torch.Tensor]) -> None:
        self.host_cache = PagedCache(layers, page_axis=0)

    def prepare_thread(self) -> None:
        pass

    def record_device_work(self) -> DeviceWait:
        return lambda: None

    def copy_to_host(self, pages: PageMapping) -> None:
        pass

    def copy_to_device(self, pages: PageMapping) -> None:
        pass


class StagedPages:
    """A cache in device memory. The copies run on a stream of their own, one thread at a time."""

    def __init__(self, layers: Sequence[torch.Tensor], staging_page_count: int) -> None:
        self.staging_page_count: int | None = staging_page_count
        device = layers[0].device
        self._device = torch.get_device_module(device)
        self._stream = self._device.Stream()
        # Indexing kernels move one element for each thread, so wide elements are faster.
        self._stacks = stack_layers([layer.view(torch.int64) for layer in layers])
        self._stack_widths = [stack[0].numel() for stack in self._stacks]
        page_width = sum(self._stack_widths)
        page_bytes = page_width * torch.int64.itemsize
        self._pinned_memory = allocate_pinned_memory(staging_page_count * page_bytes, device)
        self._staging = self._pinned_memory.view(torch.int64).view(staging_page_count, page_width)
        self.host_cache = PagedCache([self._staging.numpy()], page_axis=0)
        chunk_page_count = max(1, STAGING_CHUNK_BYTES // self.host_cache.page_bytes)
        self._chunk = self._stacks[0].new_empty((chunk_page_count, page_width))
        self._chunk_lock = threading.Lock()

    def prepare_thread(self) -> None:
        # A new thread would use device 0, and create a context on another rank's GPU.
        self._device.set_device(self._chunk.device)

    def record_device_work(self) -> DeviceWait:
        # Without `blocking`, the wait would spin on a core for as long as the device computes.
        event = self._device.Event(blocking=True) if self._chunk.is_cuda else self._device.Event()
        event.record()
        return event.synchronize

    def copy_to_host(self, pages: PageMapping) -> None:
        with self._chunk_lock, self._device.stream(self._stream), torch.inference_mode():
            for page_indices, staging_indices in self._split_into_chunks(pages):
                indices = self._chunk.new_tensor(page_indices)
                for stack, chunk_columns in self._pair_stacks(len(page_indices)):
                    torch.index_select(stack, 0, indices, out=chunk_columns)
                for chunk_run, staging_run in self._pair_runs(staging_indices):
                    staging_run.copy_(chunk_run, non_blocking=True)
            self.record_device_work()()

    def copy_to_device(self, pages: PageMapping) -> None:
        with self._chunk_lock, self._device.stream(self._stream), torch.inference_mode():
            for page_indices, staging_indices in self._split_into_chunks(pages):
                indices = self._chunk.new_tensor(page_indices)
                for chunk_run, staging_run in self._pair_runs(staging_indices):
                    chunk_run.copy_(staging_run, non_blocking=True)
                for stack, chunk_columns in self._pair_stacks(len(page_indices)):
                    stack.index_copy_(0, indices, chunk_columns)
            self.record_device_work()()

    def _split_into_chunks(self, pages: PageMapping) -> Iterator[tuple[list[int], list[int]]]:
        for begin in range(0, len(pages.cache_indices), len(self._chunk)):
            end = begin + len(self._chunk)
            yield pages.cache_indices[begin:end], pages.host_indices[begin:end]

    def _pair_stacks(self, page_count: int) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Yields each stack of layers, and its columns of the chunk's first `page_count` pages."""
        all_columns = self._chunk[:page_count].split(self._stack_widths, 1)
        for stack, columns in zip(self._stacks, all_columns, strict=True):
            yield stack, columns.view(page_count, *stack.shape[1:])

    def _pair_runs(self, staging_indices: list[int]) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Yields each run of consecutive staging pages, after its range of the chunk buffer."""
        runs = itertools.groupby(enumerate(staging_indices), key=lambda pair: pair[1] - pair[0])
        for offset, run in runs:
            chunk_indices = [chunk_index for chunk_index, _ in run]
            begin, end = chunk_indices[0], chunk_indices[-1] + 1
            yield self._chunk[begin:end], self._staging[begin + offset : end + offset]
