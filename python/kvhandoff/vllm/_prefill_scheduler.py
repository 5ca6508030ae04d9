"""The prefill instance's side of the connector, in the engine core process.

The workers make an offer in the step that ends the prompt, under tickets that this process names.
The tickets leave the instance only if the request then finishes with the same pages. Until then
nobody can read the offer, so preemption and aborts free the pages without waiting.
"""

import logging
import math
import time
from dataclasses import dataclass
from typing import Any

from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request, RequestStatus

from kvhandoff import Ticket
from kvhandoff.vllm._identity import compute_content_digests
from kvhandoff.vllm._messages import AttemptId, PrefillStep, Transfer, WorkerInfo
from kvhandoff.vllm._parameters import TransferParameters
from kvhandoff.vllm._staging_allocator import StagingAllocator
from kvhandoff.vllm._telemetry import Telemetry

logger = logging.getLogger("vllm.kvhandoff")

COMPLETED_STATUSES = (RequestStatus.FINISHED_LENGTH_CAPPED, RequestStatus.FINISHED_STOPPED)


@dataclass
class Prefill:
    request: Request
    attempt_id: AttemptId
    # Both describe the first step of the latest run: preemption starts another.
    start_time: float | None = None
    cached_token_count: int = 0
    offer: Transfer | None = None


class PrefillScheduler:
    def __init__(
        self,
        workers: list[WorkerInfo],
        block_size: int,
        cache_manager: KVCacheManager,
        staging: StagingAllocator,
        telemetry: Telemetry,
    ) -> None:
        self._workers = workers
        self._block_size = block_size
        self._cache_manager = cache_manager
        self._staging = staging
        self._telemetry = telemetry
        self._prefills: dict[str, Prefill] = {}
        self._held_block_counts: dict[str, int] = {}
        self._next_step = PrefillStep()

    def add_request(self, request: Request, parameters: TransferParameters | None) -> None:
        if parameters is None or not parameters.do_remote_decode:
            return
        if request.max_tokens != 1 or request.resumable:
            # Further tokens would change the last page after it was published.
            logger.warning("No ticket for %r: it needs max_tokens=1", request.request_id)
            return
        self._prefills[request.request_id] = Prefill(request, parameters.get_attempt_id(request))

    def build_step(self, output: SchedulerOutput) -> PrefillStep:
        for request_id in self._prefills.keys() & (output.preempted_req_ids or ()):
            self._prefills[request_id].start_time = None
            self._withdraw_offer(self._prefills[request_id])
        for request_id, token_count in output.num_scheduled_tokens.items():
            if (prefill := self._prefills.get(request_id)) is None:
                continue
            request = prefill.request
            if prefill.start_time is None:
                prefill.start_time = time.monotonic()
                prefill.cached_token_count = request.num_computed_tokens
                self._next_step.started_attempts.append(prefill.attempt_id)
            if 0 < request.num_prompt_tokens - request.num_computed_tokens <= token_count:
                self._create_offer(prefill)
        step, self._next_step = self._next_step, PrefillStep()
        return step

    def finish_request(self, request: Request, block_ids: list[int]) -> dict[str, Any] | None:
        """Returns the decode instance's parameters if the blocks have to stay allocated."""
        prefill = self._prefills.pop(request.request_id, None)
        if prefill is None or prefill.offer is None or prefill.start_time is None:
            return None
        page_indices = prefill.offer.page_indices
        if (
            request.status not in COMPLETED_STATUSES
            or block_ids[: len(page_indices)] != page_indices
        ):
            self._withdraw_offer(prefill)
            return None
        self._held_block_counts[request.request_id] = len(page_indices)
        self._sample_held_blocks()
        computed_share = 1 - prefill.cached_token_count / request.num_prompt_tokens
        return TransferParameters(
            do_remote_decode=False,
            do_remote_prefill=True,
            request_id=prefill.attempt_id.request_id,
            attempt=prefill.attempt_id.attempt,
            tickets=prefill.offer.tickets,
            cached_token_count=prefill.cached_token_count,
            recompute_ms=min((time.monotonic() - prefill.start_time) / computed_share, 3600) * 1000,
        ).model_dump()

    def handle_releases(self, request_ids: set[str]) -> None:
        for request_id in request_ids:
            self._held_block_counts.pop(request_id, None)
            self._staging.free_pages(request_id)
        self._sample_held_blocks()

    def _create_offer(self, prefill: Prefill) -> None:
        request = prefill.request
        page_count = math.ceil(request.num_prompt_tokens / self._block_size)
        if not self._staging.can_allocate(page_count):
            logger.warning("No ticket for %r: staging_bytes is exhausted", request.request_id)
            self._telemetry.record_event("offer_skipped", prefill.attempt_id, reason="staging_full")
            return
        digests = compute_content_digests(request, len(self._workers))
        tickets = []
        for worker, digest in zip(self._workers, digests, strict=True):
            ticket = Ticket.create(
                worker.endpoint,
                prefill.attempt_id.request_id,
                attempt=prefill.attempt_id.attempt,
                block_bytes=worker.block_bytes,
                total_bytes=page_count * worker.page_bytes,
                content_digest=digest,
            )
            tickets.append(ticket.to_json())
        [block_ids] = self._cache_manager.get_block_ids(request.request_id)
        prefill.offer = self._next_step.offers[request.request_id] = Transfer(
            tickets,
            digests,
            block_ids[:page_count],
            self._staging.allocate_pages(request.request_id, page_count),
            prefill.attempt_id,
        )

    def _withdraw_offer(self, prefill: Prefill) -> None:
        if prefill.offer is not None:
            prefill.offer = None
            self._next_step.withdrawn_request_ids.append(prefill.request.request_id)
            self._staging.free_pages(prefill.request.request_id)

    def _sample_held_blocks(self) -> None:
        self._telemetry.add_sample("held_blocks", value=sum(self._held_block_counts.values()))
