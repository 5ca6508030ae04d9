"""The operations on vLLM's scheduler for which the connector interface has no hook."""

import operator
import sys
from collections.abc import Callable
from typing import Any

from vllm.v1.core.sched.interface import PauseState
from vllm.v1.request import Request, RequestStatus

from kvhandoff.vllm._configuration import list_connector_classes

REQUIRED_MEMBERS = (
    "_get_local_prefix_cache_hit",
    "_handle_failed_recving",
    "_handle_invalid_blocks",
    "_inflight_prefills",
    "_preempt_request",
    "defer_block_free",
    "dynamic_sd_lookup",
    "encoder_cache_mismatch_reqs",
    "failed_recving_kv_req_ids",
    "has_unfinished_requests",
    "max_num_scheduled_tokens",
    "num_spec_tokens",
    "recompute_kv_load_failures",
    "running",
    "set_pause_state",
    "structured_output_manager",
)


def can_truncate_prompt(request: Request, token_count: int) -> bool:
    """Not inside an image, nor if the response has the prompt's log probabilities."""
    positions = [feature.mm_position for feature in request.mm_features]
    return not request.sampling_params.skip_reading_prefix_cache and all(
        position.offset + position.length <= token_count for position in positions
    )


def is_compiling_grammar(request: Request) -> bool:
    """The status cannot tell, as vLLM updates none behind a request that does not fit."""
    constraint = request.structured_output_request
    return constraint is not None and constraint.grammar is None


def remove_grammar(request: Request) -> None:
    """For a request whose output nobody reads. Call it before vLLM schedules `request`."""
    if request.structured_output_request is not None and not request.is_finished():
        request.structured_output_request = None
        request.status = RequestStatus.WAITING


def truncate_prompt(request: Request, token_count: int) -> None:
    """Call it before vLLM schedules `request`."""
    for name in ("prompt_token_ids", "prompt_embeds", "prompt_is_token_ids"):
        if (values := getattr(request, name)) is not None:
            setattr(request, name, values[:token_count])
    del request._all_token_ids[token_count:]
    request.num_prompt_tokens = token_count
    request.block_hashes.clear()
    request.update_block_hashes()


class SchedulerControl:
    def __init__(self, scheduler: Any) -> None:
        if missing_names := [name for name in REQUIRED_MEMBERS if not hasattr(scheduler, name)]:
            raise ValueError(
                f"KvHandoffConnector does not support this version of vLLM or this scheduler_cls: "
                f"{type(scheduler).__name__} lacks {missing_names}"
            )
        self._scheduler = scheduler
        self.step_token_budget: int = scheduler.max_num_scheduled_tokens
        self.lora_config = scheduler.lora_config
        self._configured_chunk_limit: int = scheduler.scheduler_config.long_prefill_token_threshold
        self._reserved_tokens_by_role: dict[object, int] = {}
        self._max_chunk_tokens: int | None = None
        transfer_config = scheduler.vllm_config.kv_transfer_config
        self.has_other_connectors = len(list_connector_classes(transfer_config)) > 1

    def has_unfinished_requests(self) -> bool:
        return bool(self._scheduler.has_unfinished_requests())

    def has_preempted_request(self) -> bool:
        requests = self._scheduler.requests.values()
        return any(request.status == RequestStatus.PREEMPTED for request in requests)

    def get_request(self, request_id: str) -> Request:
        return self._scheduler.requests[request_id]

    def set_paused(self, request: Request, is_paused: bool) -> None:
        """A paused request keeps its blocks. It has no effect until the request is running."""
        request.next_decode_eligible_step = sys.maxsize if is_paused else 0

    def add_pause_listener(self, set_paused: Callable[[bool], None]) -> None:
        """Reports whether the engine takes no new requests. In the mode `keep` it queues them."""
        set_pause_state = self._scheduler.set_pause_state

        def set_and_report_pause_state(pause_state: PauseState) -> None:
            set_pause_state(pause_state)
            set_paused(pause_state == PauseState.PAUSED_NEW)

        self._scheduler.set_pause_state = set_and_report_pause_state

    def evict_unwritten_pages_at_preemption(self, page_sizes: list[int]) -> None:
        """vLLM caches a page when it schedules the chunk that writes it. The priority policy can
        then preempt that request in the same step, which would leave the page's old bytes cached.

        `page_sizes` has the `page_tokens` of each cache group.
        """
        preempt_request = self._scheduler._preempt_request
        manager = self._scheduler.kv_cache_manager

        def evict_and_preempt_request(request: Request, *args: Any, **kwargs: Any) -> None:
            groups = manager.get_block_ids(request.request_id)
            for block_ids, page_tokens in zip(groups, page_sizes, strict=True):
                # `num_computed_tokens` excludes the step that is being scheduled.
                manager.evict_blocks(set(block_ids[request.num_computed_tokens // page_tokens :]))
            preempt_request(request, *args, **kwargs)

        self._scheduler._preempt_request = evict_and_preempt_request

    def evict_pages_at_load_failure(self) -> None:
        """vLLM caches the pages of another connector's synchronous load, and those computed from
        them, before the load can fail. It evicts none if their request was aborted meanwhile, and
        vLLM 0.33 none that it intends to recompute."""
        scheduler, manager = self._scheduler, self._scheduler.kv_cache_manager
        handle_invalid_blocks = scheduler._handle_invalid_blocks

        def evict_and_handle_invalid_blocks(invalid_ids: set[int], *args: Any) -> set[str]:
            blocks = manager.block_pool.blocks
            if any(blocks[block_id].block_hash is not None for block_id in invalid_ids):
                # A freed page has no reference to the pages that were computed from it.
                manager.evict_blocks(set(range(len(blocks))))
            failed_ids: set[str] = handle_invalid_blocks(invalid_ids, *args)
            # vLLM 0.33 rewinds only one request that shares a page, which may never run again.
            for request_id in failed_ids | scheduler.failed_recving_kv_req_ids:
                request = self.get_request(request_id)
                [block_ids] = manager.get_block_ids(request_id)
                for index, block_id in enumerate(block_ids):
                    if block_id in invalid_ids:
                        valid_count = index * scheduler.block_size
                        request.num_computed_tokens = min(request.num_computed_tokens, valid_count)
            return failed_ids

        scheduler._handle_invalid_blocks = evict_and_handle_invalid_blocks

    def schedule_streams_first(self) -> None:
        """vLLM gives a step's tokens to the running requests in the order in which they started.
        With loads and paused prefills, streams start behind unfinished prompts, which would leave
        them no token, or only a part of their proposals."""
        scheduler, schedule = self._scheduler, self._scheduler.schedule

        def sort_and_schedule(*args: Any, **kwargs: Any) -> Any:
            scheduler.running.sort(key=operator.attrgetter("is_prefill_chunk"))
            return schedule(*args, **kwargs)

        scheduler.schedule = sort_and_schedule

    def skip_unused_lookups(self, is_waiting: Callable[[Request], bool]) -> None:
        """In every step, vLLM looks up each page of a queued request before it asks the connector.
        `is_waiting` says that the connector will answer None, so that vLLM discards the hit."""
        if self.has_other_connectors:  # They are told the length of the hit.
            return
        scheduler, find_hit = self._scheduler, self._scheduler._get_local_prefix_cache_hit

        def find_hit_unless_waiting(request: Request, *args: Any, **kwargs: Any) -> Any:
            # With this flag, vLLM 0.36 ignores the connector's answer.
            if is_waiting(request) and not getattr(request, "skip_reading_external_kv", False):
                return scheduler.kv_cache_manager.empty_kv_cache_blocks, 0, 0, False
            return find_hit(request, *args, **kwargs)

        scheduler._get_local_prefix_cache_hit = find_hit_unless_waiting

    def disable_proposal_padding(self) -> None:
        """With speculation, vLLM adds placeholder proposals to a request that starts with one token
        left, as after a load. The rejection sampler would then select its first token, with other
        random numbers and logits processors than after a prefill.

        vLLM pads nothing if it has a table of the proposal count for each batch size.
        """
        scheduler = self._scheduler
        if scheduler.dynamic_sd_lookup is None:
            max_batch_size = scheduler.scheduler_config.max_num_seqs
            scheduler.dynamic_sd_lookup = [scheduler.num_spec_tokens] * (max_batch_size + 1)

    def enable_loads(self) -> None:
        """Sets what vLLM sets for a `kv_consumer` that recomputes after a failed load. Call it
        before the first step, and only if no other connector loads."""
        self._scheduler.recompute_kv_load_failures = True
        self._scheduler.defer_block_free = self._scheduler.vllm_config.max_concurrent_batches > 1

    def reserve_step_tokens(self, role: object, token_count: int) -> None:
        """Keeps one prompt from using the last `token_count` tokens of a step, up to half of it.
        It replaces the last count of `role`, and adds to that of the other role."""
        self._reserved_tokens_by_role[role] = token_count
        self._update_chunk_limit()

    def limit_chunks(self, max_token_count: int | None) -> None:
        """Sets the most tokens of one prompt in a step. None removes that limit."""
        self._max_chunk_tokens = max_token_count
        self._update_chunk_limit()

    def _update_chunk_limit(self) -> None:
        token_count = sum(self._reserved_tokens_by_role.values())
        config, budget = self._scheduler.scheduler_config, self.step_token_budget
        limit = self._configured_chunk_limit
        if (token_count > 0 or self._max_chunk_tokens) and config.enable_chunked_prefill:
            free_token_count = budget - min(token_count, budget // 2)
            limit = min(limit or budget, self._max_chunk_tokens or budget, free_token_count)
        config.long_prefill_token_threshold = limit

    def fail_request(self, request: Request) -> None:
        """Ends `request` with an error, when vLLM processes the next output of a step."""
        self._scheduler.encoder_cache_mismatch_reqs.add(request.request_id)

    def append_output(self, request: Request, token_ids: list[int]) -> bool:
        """Returns False if the grammar of `request`, which must be compiled, rejects a token."""
        if not request.use_structured_output:
            request.append_output_token_ids(token_ids)
            return True
        for token_id in token_ids:
            request.append_output_token_ids(token_id)
            if not self._scheduler.structured_output_manager.accept_tokens(request, [token_id]):
                return False
        return True

    def can_start_load(self) -> bool:
        """Beyond --max-num-inflight-kv-loads of vLLM 0.36, a load would block its whole queue."""
        has_limit = hasattr(self._scheduler, "_admits_inflight_kv_load")
        return not has_limit or bool(self._scheduler._admits_inflight_kv_load())

    def discard_load(self, request: Request) -> None:
        """Makes vLLM free the blocks of a load that has just ended, and ask the connector again."""
        self._scheduler._handle_failed_recving({request.request_id})
        # With this flag, vLLM 0.36 would ignore the connector's answer.
        request.has_failed_kv_load = False

    def release_reservation(self, request: Request) -> None:
        """vLLM keeps a failed load's blocks reserved, so a second one would need twice as many."""
        self._scheduler._inflight_prefills.discard(request)
        if hasattr(self._scheduler, "_unreserve_parked"):  # Since vLLM 0.34.
            self._scheduler._unreserve_parked(request)
