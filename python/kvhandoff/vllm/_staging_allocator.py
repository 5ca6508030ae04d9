"""The scheduler's account of the staging pages, which is the same for every rank."""

import heapq


class StagingAllocator:
    """With `page_count` None, the cache needs no staging and every allocation is empty."""

    def __init__(self, page_count: int | None) -> None:
        self._page_count = page_count
        # The lowest indices go first, so that most allocations are a few contiguous runs.
        self._free_indices = list(range(page_count or 0))
        self._indices_by_request: dict[str, list[int]] = {}

    def can_ever_allocate(self, page_count: int) -> bool:
        return self._page_count is None or page_count <= self._page_count

    def can_allocate(self, page_count: int) -> bool:
        return self._page_count is None or page_count <= len(self._free_indices)

    def allocate_pages(self, request_id: str, page_count: int) -> list[int]:
        """Requires `can_allocate(page_count)`."""
        if self._page_count is None:
            return []
        indices = [heapq.heappop(self._free_indices) for _ in range(page_count)]
        self._indices_by_request[request_id] = indices
        return indices

    def free_pages(self, request_id: str) -> None:
        for index in self._indices_by_request.pop(request_id, ()):
            heapq.heappush(self._free_indices, index)
