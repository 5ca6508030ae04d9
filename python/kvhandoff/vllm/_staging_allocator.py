"""The scheduler's account of the staging pages, which is the same for every rank."""

import heapq
import math

from kvhandoff.vllm._messages import PageMapping


class StagingAllocator:
    """With `page_count` None, the cache needs no staging and each page maps to itself."""

    def __init__(self, page_count: int | None) -> None:
        self.is_staged = page_count is not None
        self.capacity = math.inf if page_count is None else page_count
        # The lowest indices go first, so that most allocations are a few contiguous runs.
        self._free_indices = list(range(page_count or 0))

    def count_free_pages(self) -> int:
        return len(self._free_indices)

    def can_allocate(self, page_count: int) -> bool:
        return not self.is_staged or page_count <= len(self._free_indices)

    def map_pages(self, cache_indices: list[int]) -> PageMapping:
        """Requires `can_allocate(len(cache_indices))`."""
        if not self.is_staged:
            return PageMapping(cache_indices, cache_indices)
        return PageMapping(
            cache_indices, [heapq.heappop(self._free_indices) for _ in cache_indices]
        )

    def free_pages(self, pages: PageMapping) -> None:
        """Call it only after every rank has reported that nothing accesses `pages`."""
        for index in pages.host_indices if self.is_staged else ():
            heapq.heappush(self._free_indices, index)
