"""The scheduler's account of the staging pages, which is the same for every rank."""

import math

from kvhandoff.vllm._messages import PageMapping


class StagingAllocator:
    """With `page_count` None, the cache needs no staging and each page maps to itself."""

    def __init__(self, page_count: int | None) -> None:
        self.is_staged = page_count is not None
        self.capacity = math.inf if page_count is None else page_count
        self._free_count = page_count or 0
        # 1 for each free page.
        self._free_flags = bytearray(b"\1" * self._free_count)

    def count_free_pages(self) -> int:
        return self._free_count

    def can_allocate(self, page_count: int) -> bool:
        return not self.is_staged or page_count <= self._free_count

    def map_pages(self, cache_indices: list[int]) -> PageMapping:
        """Requires `can_allocate(len(cache_indices))`."""
        if not self.is_staged:
            return PageMapping(cache_indices, cache_indices)
        host_indices: list[int] = []
        # Each run of consecutive pages needs device copies of its own, so long ones go first.
        run_length = len(cache_indices)
        while run_length := min(run_length, len(cache_indices) - len(host_indices)):
            if (begin := self._free_flags.find(b"\1" * run_length)) < 0:
                assert run_length > 1, "can_allocate is false"
                run_length //= 2
                continue
            self._free_flags[begin : begin + run_length] = bytes(run_length)
            host_indices += range(begin, begin + run_length)
        self._free_count -= len(host_indices)
        return PageMapping(cache_indices, host_indices)

    def free_pages(self, pages: PageMapping) -> None:
        """Call it only after every rank has reported that nothing accesses `pages`."""
        for index in pages.host_indices if self.is_staged else ():
            self._free_flags[index] = 1
            self._free_count += 1
