"""The decode instance's side of the connector, in the engine core process."""

import enum
import logging
import math
from dataclasses import dataclass
from typing import Any

from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request

from kvhandoff import Ticket
from kvhandoff.vllm._identity import compute_content_digests
from kvhandoff.vllm._messages import AttemptId, DecodeStep, Transfer
from kvhandoff.vllm._parameters import TransferParameters
from kvhandoff.vllm._staging_allocator import StagingAllocator
from kvhandoff.vllm._telemetry import Telemetry

logger = logging.getLogger("vllm.kvhandoff")


class State(enum.Enum):
    WAITING_FOR_BLOCKS = enum.auto()
    LOADING = enum.auto()
    # The values of these two are those of `kv_path`.
    LOADED = "transfer"
    LOCAL = "local_prefill"


@dataclass
class Handoff:
    request: Request
    attempt_id: AttemptId
    parameters: TransferParameters
    state: State = State.LOCAL
    has_first_token: bool = False


class DecodeScheduler:
    def __init__(
        self, rank_count: int, block_size: int, staging: StagingAllocator, telemetry: Telemetry
    ) -> None:
        self._rank_count = rank_count
        self._block_size = block_size
        self._staging = staging
        self._telemetry = telemetry
        self._handoffs: dict[str, Handoff] = {}
        # With n > 1, each sample is a request with the same tickets, which can be read only once.
        # The first request owns them. The others wait for it, and then hit the prefix cache.
        self._owners_by_ticket: dict[str, Handoff] = {}
        self._owners_by_sibling: dict[str, Handoff] = {}
        self._next_step = DecodeStep()

    def add_request(self, request: Request, parameters: TransferParameters | None) -> None:
        if parameters is None or parameters.do_remote_decode:
            return
        handoff = Handoff(request, parameters.get_attempt_id(request), parameters)
        self._handoffs[request.request_id] = handoff
        if not parameters.do_remote_prefill:
            return
        try:
            for ticket in parameters.tickets:
                Ticket.from_json(ticket)
        except (TypeError, ValueError):
            parameters.tickets = []
        if not parameters.tickets:
            logger.warning("%r has do_remote_prefill, but no valid tickets", request.request_id)
            self._next_step.fallbacks.append((handoff.attempt_id, "invalid_ticket"))
            return
        owner = self._owners_by_ticket.setdefault(parameters.tickets[0], handoff)
        if owner is not handoff:
            del self._handoffs[request.request_id]
            self._owners_by_sibling[request.request_id] = owner
        elif len(parameters.tickets) != self._rank_count:
            logger.error(
                "The prefill instance's tensor_parallel_size is %d, but this one's is %d",
                len(parameters.tickets),
                self._rank_count,
            )
            self._decline_tickets(handoff, "fingerprint_mismatch")
        else:
            handoff.state = State.WAITING_FOR_BLOCKS
            self._next_step.held_tickets[request.request_id] = parameters.tickets

    def count_loadable_tokens(self, request: Request, cached_token_count: int) -> int | None:
        """Returns None while the request has to wait for a sibling's load or for staging pages."""
        if owner := self._owners_by_sibling.get(request.request_id):
            return None if owner.state in (State.WAITING_FOR_BLOCKS, State.LOADING) else 0
        handoff = self._handoffs.get(request.request_id)
        if handoff is None or handoff.state != State.WAITING_FOR_BLOCKS:
            return 0
        token_count: int = request.num_prompt_tokens - cached_token_count
        page_count = math.ceil(token_count / self._block_size)
        if not self._staging.can_ever_allocate(page_count):
            return 0
        return token_count if self._staging.can_allocate(page_count) else None

    def handle_allocation(self, request: Request, block_ids: list[int], token_count: int) -> None:
        """Loads the last `token_count` tokens of the prompt. vLLM may pass 0 despite an offer."""
        handoff = self._handoffs.get(request.request_id)
        if handoff is None or handoff.state != State.WAITING_FOR_BLOCKS:
            return
        if token_count == 0:
            self._decline_tickets(handoff, "declined")
            return
        # The pages of the prefix hit are shared with other requests, and are never written.
        cached_token_count = request.num_prompt_tokens - token_count
        skipped_page_count, remainder = divmod(cached_token_count, self._block_size)
        assert remainder == 0, f"a prefix hit of {cached_token_count} tokens ends inside a page"
        page_count = math.ceil(token_count / self._block_size)
        recompute_ms = handoff.parameters.recompute_ms
        handoff.state = State.LOADING
        self._next_step.held_tickets.pop(request.request_id, None)
        self._next_step.loads[request.request_id] = Transfer(
            handoff.parameters.tickets,
            compute_content_digests(request, self._rank_count),
            block_ids[skipped_page_count : skipped_page_count + page_count],
            self._staging.allocate_pages(request.request_id, page_count),
            handoff.attempt_id,
            skipped_page_count,
            recompute_ms / 1000 * token_count / request.num_prompt_tokens if recompute_ms else None,
        )

    def build_step(self, output: SchedulerOutput) -> DecodeStep:
        for request_id, token_count in output.num_scheduled_tokens.items():
            handoff = self._handoffs.get(request_id)
            if handoff is None or handoff.has_first_token:
                continue
            request = handoff.request
            if request.num_computed_tokens + token_count >= request.num_prompt_tokens:
                handoff.has_first_token = True
                self._next_step.first_tokens.append((handoff.attempt_id, handoff.state.value))
                self._telemetry.add_sample("requests", handoff.state.value)
        step, self._next_step = self._next_step, DecodeStep()
        return step

    def handle_load_results(
        self, ended_request_ids: set[str], failed_request_ids: set[str]
    ) -> None:
        for request_id in ended_request_ids:
            self._staging.free_pages(request_id)
            if handoff := self._handoffs.get(request_id):
                handoff.state = State.LOCAL if request_id in failed_request_ids else State.LOADED

    def finish_request(self, request: Request) -> dict[str, Any] | None:
        """Returns the parameters of the response. vLLM keeps a running load's blocks by itself."""
        self._owners_by_sibling.pop(request.request_id, None)
        handoff = self._handoffs.pop(request.request_id, None)
        if handoff is None:
            return None
        if handoff.parameters.tickets:
            self._owners_by_ticket.pop(handoff.parameters.tickets[0], None)
        if handoff.state == State.WAITING_FOR_BLOCKS:
            self._decline_tickets(handoff, None)
        elif handoff.state == State.LOADING:
            handoff.state = State.LOCAL
            self._next_step.cancelled_request_ids.append(request.request_id)
        return {"kv_path": handoff.state.value}

    def _decline_tickets(self, handoff: Handoff, fallback_reason: str | None) -> None:
        handoff.state = State.LOCAL
        self._next_step.held_tickets.pop(handoff.request.request_id, None)
        self._next_step.declined_tickets[handoff.request.request_id] = handoff.parameters.tickets
        if fallback_reason is not None:
            self._next_step.fallbacks.append((handoff.attempt_id, fallback_reason))
