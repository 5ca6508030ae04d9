"""The cache counts in the `usage` of a request that another router has handed off."""

from dataclasses import dataclass

from vllm.v1.metrics.stats import PrefillStats
from vllm.v1.request import Request

# vLLM adds it to a prefill instance's parameters. A decode instance's API server reports its value
# as the prefix hit.
REMOTE_HIT_PARAMETER = "remote_prefill_cached_tokens"


@dataclass
class HandoffPrefillStats(PrefillStats):
    """Counts transferred tokens as written to the cache. vLLM counts them as a prefix hit."""

    remote_hit_count: int | None = None

    def finalize(self, num_cached_tokens: int) -> None:
        hit_count = self.remote_hit_count
        if hit_count is None:
            hit_count = self.num_cached_tokens = self.num_local_cached_tokens
        stored_count = min(num_cached_tokens, self.num_prompt_tokens)
        self.num_cache_creation_tokens = max(stored_count - hit_count, 0)


def correct_cache_usage(request: Request) -> None:
    """Call it before vLLM schedules `request`, which must have `do_remote_prefill`."""
    hit_count = request.kv_transfer_params.get(REMOTE_HIT_PARAMETER)
    is_valid = isinstance(hit_count, int) and 0 <= hit_count <= request.num_prompt_tokens
    request.prefill_stats = HandoffPrefillStats(remote_hit_count=hit_count if is_valid else None)
