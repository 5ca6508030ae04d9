"""The size and the allocation of the host memory through which a device's cache is staged."""

import contextlib
import logging
import mmap
import weakref

import torch

logger = logging.getLogger("vllm.kvhandoff")

MIN_DEFAULT_STAGING_BYTES = 4 << 30
# The engine needs the rest of the memory limit for its own processes.
MAX_DEFAULT_MEMORY_SHARE = 0.25
CUDA_HOST_REGISTER_PORTABLE = 1


def compute_staging_page_count(
    staging_bytes: int | None,
    *,
    page_bytes: int,
    cache_page_count: int,
    max_prompt_page_count: int,
    rank_memory_limit: int,
) -> int:
    """Returns one rank's number of staging pages, and logs their size.

    `rank_memory_limit` is the memory limit divided by the number of ranks that share it. Raises
    ValueError if the pages would exceed it, or if `staging_bytes` is below `page_bytes`.
    """
    if staging_bytes is None:
        staging_bytes = min(
            max(MIN_DEFAULT_STAGING_BYTES, max_prompt_page_count * page_bytes),
            int(rank_memory_limit * MAX_DEFAULT_MEMORY_SHARE),
        )
    page_count = min(cache_page_count, staging_bytes // page_bytes)
    if page_count < 1:
        raise ValueError(f"staging_bytes is {staging_bytes}, but one page has {page_bytes} bytes")
    if page_count * page_bytes >= rank_memory_limit:
        raise ValueError(
            f"staging_bytes is {staging_bytes}, but the memory limit is {rank_memory_limit} bytes "
            "for each rank; lower staging_bytes or raise the limit"
        )
    logger.info(
        "KV handoff staging: %d pinned bytes, %d pages", page_count * page_bytes, page_count
    )
    if page_count < min(max_prompt_page_count, cache_page_count):
        logger.warning(
            "The longest prompt has %d pages. One of over %d pages is not transferred; raise "
            "staging_bytes, and the memory limit if necessary",
            max_prompt_page_count,
            page_count,
        )
    return page_count


def allocate_pinned_memory(byte_count: int, device: torch.device) -> torch.Tensor:
    """Returns `byte_count` bytes, which stay pinned for a CUDA `device` while the result exists.

    `torch.empty(pin_memory=True)` would round `byte_count` up to a power of two.
    """
    # The library sends only private mappings without a copy.
    memory = mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_DONTFORK)
    with contextlib.suppress(OSError):  # The kernel may lack transparent huge pages.
        memory.madvise(mmap.MADV_HUGEPAGE)
    tensor = torch.frombuffer(memory, dtype=torch.uint8)
    if device.type == "cuda":
        runtime, address = torch.cuda.cudart(), tensor.data_ptr()
        torch.cuda.check_error(
            runtime.cudaHostRegister(address, byte_count, CUDA_HOST_REGISTER_PORTABLE)
        )
        # The finalizer's reference keeps `memory` mapped until it is unregistered.
        finalizer = weakref.finalize(tensor, lambda _: runtime.cudaHostUnregister(address), memory)
        # A copy may still run when the interpreter exits.
        finalizer.atexit = False  # type: ignore[misc]
    return tensor
