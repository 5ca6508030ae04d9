"""Joins vLLM's scheduler to the prefill agent, in the engine core process."""

import enum
import itertools
import logging
import math
from dataclasses import dataclass, field
from typing import Any

from vllm.v1.core.kv_cache_manager import KVCacheBlocks
from vllm.v1.core.kv_cache_utils import KVCacheBlock
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request, RequestStatus

from kvhandoff import _native
from kvhandoff._native import CommandKind
from kvhandoff._node import set_options
from kvhandoff.vllm._extra_work import list_remaining_work
from kvhandoff.vllm._history_offers import HISTORY_OFFER_COMMANDS, HistoryOffers
from kvhandoff.vllm._loads import LoadTable
from kvhandoff.vllm._messages import AttemptId, LoadCommand, LoadReport, PrefillStep
from kvhandoff.vllm._nodes import NodeContext
from kvhandoff.vllm._offers import GATEWAY_CLAIM_TIMEOUT, Offer, OfferTable
from kvhandoff.vllm._parameters import DISPATCH_PARAMETER, TransferParameters
from kvhandoff.vllm._scheduler import COMPLETED_STATUSES, Entry, Instance, PrefillOrder
from kvhandoff.vllm._scheduler_control import can_truncate_prompt, remove_grammar, truncate_prompt

logger = logging.getLogger("vllm.kvhandoff")

# The `agent_id` of a refused request. The agent ignores calls with it.
NO_AGENT_ID = 2**64 - 1
# While a request waits for its history, a step computes at most this multiple of its fixed cost for
# one prompt. See journal/route-estimate.md.
SHORT_STEP_FACTOR = 3


class State(enum.Enum):
    WAITING_FOR_COMMAND = enum.auto()
    # For the load of a history.
    WAITING_FOR_BLOCKS = enum.auto()
    # vLLM has looked at the request in this step. Unless the load starts, it is declined.
    ALLOCATING = enum.auto()
    LOADING = enum.auto()
    COMPUTING = enum.auto()


@dataclass(eq=False, kw_only=True)
class Prefill(Entry):
    state: State
    # None if the request is not for a decode instance.
    handoff: _native.Handoff | None
    # Whether the response takes the handoff to another router.
    returns_handoff: bool
    transferred_token_count: int
    offer: Offer | None = None
    # The number of steps that have to end before a part that is computed now may be published.
    required_step_count: int = 0
    # All blocks of the finished request. Freeing them together keeps vLLM's eviction order.
    final_blocks: list[KVCacheBlock] = field(default_factory=list)

    def get_handoff(self) -> _native.Handoff | None:
        """Returns None once its offer is cancelled."""
        return None if self.offer and self.offer.is_cancelled else self.handoff

    def has_unstarted_load(self) -> bool:
        return self.state in (State.WAITING_FOR_BLOCKS, State.ALLOCATING)


class PrefillScheduler:
    def __init__(
        self, instance: Instance, offers: OfferTable, endpoints: list[_native.SourceEndpoint]
    ) -> None:
        self._instance = instance
        self._block_pool = instance.cache_manager.block_pool
        self._agent = instance.nodes.start_node(
            lambda context: _native.PrefillAgent(
                context.runtime,
                instance.create_agent_options(context, port_offset=1, can_load_history=True),
                endpoints,
                instance.layout.to_description(),
                can_interleave=instance.config.scheduler_config.enable_chunked_prefill,
            )
        )
        self._source = instance.nodes.start_node(self._create_source)
        instance.identifier.watch_adapter_names(self._agent.set_adapters)
        self._order = PrefillOrder[Prefill](self._agent, instance.scheduler)
        self._offers = offers
        self._history_offers = HistoryOffers(instance, offers, self._agent)
        self._loads = LoadTable[Prefill](instance, self._agent, self._handle_load_end)
        # The requests whose handoffs have unreleased parts, by `agent_id`.
        self._offered_prefills: dict[int, Prefill] = {}
        if instance.nodes.options.history_transfer:
            instance.scheduler.enable_loads()

    def is_registered(self) -> bool:
        """Thread-safe."""
        return self._source.is_registered()

    def report_phases(self, reports: list[_native.PhaseReport]) -> None:
        self._agent.report_phases(reports)

    def start_drain(self) -> None:
        self._agent.start_drain()
        self._source.start_drain()

    def has_uncomputed_prompts(self) -> bool:
        prefills = self._order.entries.values()
        return any(each.get_handoff() and each.needs_prefill() for each in prefills)

    def has_request(self, request: Request) -> bool:
        return request.request_id in self._order.entries

    def add_request(self, request: Request, parameters: TransferParameters) -> None:
        """Raises ValueError, without any effect, if the dispatch is malformed."""
        # Further tokens would change the last page after it was published.
        has_handoff = bool(parameters.do_remote_decode) and request.max_tokens == 1
        if parameters.do_remote_decode and not has_handoff:
            logger.warning("No handoff for %r: it needs max_tokens=1", request.request_id)
        token_count = self._instance.count_transferred_tokens(request)
        # A recurrent state cannot be rewound, so this instance must not compute further tokens.
        needs_truncation = has_handoff and _native.Retention.STATE in self._instance.retentions
        has_state = self._instance.layout.count_pages(token_count, 0) > 0
        if not has_state or (needs_truncation and not can_truncate_prompt(request, token_count)):
            has_handoff = needs_truncation = False
        prompt_token_count = token_count if needs_truncation else request.num_prompt_tokens
        dispatch = parameters.dispatch if has_handoff else ""
        cached_token_count = min(self._instance.find_prefix_hit(request)[1], prompt_token_count - 1)
        accepted = self._agent.add_request(
            dispatch,
            parameters.get_event_request_id(request),
            prompt_token_count,
            cached_token_count,
            self._instance.get_priority(request),
            request.lora_request is not None,
            list_remaining_work(request, cached_token_count),
        )
        if has_handoff:
            remove_grammar(request)
        if needs_truncation:
            self._instance.identifier.compute_digest(request)  # It keeps that of the whole prompt.
            truncate_prompt(request, token_count)
        awaits_commands = accepted is not None and accepted.awaits_commands
        prefill = Prefill(
            request=request,
            agent_id=accepted.request_id if accepted else NO_AGENT_ID,
            is_from_gateway=bool(dispatch),
            state=State.WAITING_FOR_COMMAND if awaits_commands else State.COMPUTING,
            returns_handoff=not dispatch or parameters.is_proxied,
            computed_token_count=cached_token_count,
            transferred_token_count=token_count,
            handoff=accepted.handoff if accepted and has_handoff else None,
        )
        self._order.add_entry(prefill)
        if accepted is None:
            self._order.abort_entry(prefill)
        elif not prefill.returns_handoff and not awaits_commands:
            self._create_offer(prefill, GATEWAY_CLAIM_TIMEOUT)
        self._order.update_order()
        self._limit_chunks()

    def is_waiting(self, request: Request) -> bool:
        """Requires `has_request`. Whether `count_loadable_tokens` returns None for any hit."""
        prefill = self._order.entries[request.request_id]
        if prefill.has_unstarted_load():
            return False
        return prefill.state != State.COMPUTING or self._order.is_deferred(prefill)

    def count_loadable_tokens(self, request: Request, cached_token_count: int) -> int | None:
        """Requires `has_request`. Returns None while the request has to wait."""
        prefill = self._order.entries[request.request_id]
        if self._loads.requeue_request(prefill):
            return None
        if prefill.has_unstarted_load() and self._loads.is_cached(prefill, cached_token_count):
            # Another request has brought the history. A failure would make the gateway move it.
            self._loads.cancel_load(prefill)
            prefill.computed_token_count = cached_token_count
            is_accepted = self._agent.finish_load(prefill.agent_id, None)
            prefill.state = State.COMPUTING if is_accepted else State.WAITING_FOR_COMMAND
        if prefill.has_unstarted_load():
            prefill.state = State.ALLOCATING
            return self._loads.count_loadable_tokens(prefill, cached_token_count) or None
        return None if self.is_waiting(request) else 0

    def handle_allocation(self, request: Request, blocks: KVCacheBlocks, token_count: int) -> None:
        """Requires `has_request`. Loads the last `token_count` tokens of the history."""
        prefill = self._order.entries[request.request_id]
        if token_count > 0 and prefill.state == State.ALLOCATING:
            prefill.state, prefill.is_allocated = State.LOADING, True
            self._loads.start_load(prefill, blocks, token_count)
        elif prefill.state != State.COMPUTING:
            # vLLM does not let a request wait that skips the prefix cache. No instance loads its
            # state either, so it needs no offer.
            self._decline_load(prefill)
            prefill.state = State.COMPUTING
            prefill.handoff = prefill.handoff if prefill.offer else None

    def start_step(self, output: SchedulerOutput) -> tuple[PrefillStep, list[LoadCommand]]:
        """It also starts the step of the `OfferTable`."""
        prefills = self._order.list_scheduled_entries(output)
        started_attempts = [
            AttemptId(handoff.request_id, handoff.attempt)
            for prefill in prefills
            if (handoff := prefill.get_handoff()) and prefill.start_index is None
        ]
        for prefill in prefills:
            # During the step, a worker may read an adapter's files, and another connector may fail
            # to load a prefix. Both are checked after it.
            may_load = prefill.start_index is None and self._instance.scheduler.has_other_connectors
            if prefill.request.lora_request or may_load:
                prefill.required_step_count = self._offers.started_step_count + 1
        self._order.start_step(output, prefills)
        for prefill in prefills:
            self._retain_computed_parts(prefill)
        self._decline_blocked_loads(output)
        step = self._offers.start_step()
        step.started_attempts = started_attempts
        step.has_pending_work = self._instance.scheduler.has_unfinished_requests()
        # A paused scheduler does not count its requests.
        step.is_paused = not step.has_pending_work and self.has_uncomputed_prompts()
        step_group = self._instance.nodes.options.data_parallel_rank.step_group
        has_dummy_step = bool(step_group) and not output.num_scheduled_tokens
        step.precedes_dummy_step = has_dummy_step and not step.is_paused
        return step, self._loads.take_commands()

    def finish_step(self, reports: list[LoadReport], ended_request_ids: set[str]) -> set[str]:
        """Returns the requests whose loads vLLM is to end now."""
        self._order.finish_step()
        self._loads.record_reports(reports)
        ended_request_ids = self._loads.finish_step(ended_request_ids)
        if self._offers.has_offers() or self._order.entries:
            self._run_commands()
        # vLLM looks at waiting requests only if the running ones leave some of a step's tokens.
        token_count = sum(each.has_unstarted_load() for each in self._order.entries.values())
        self._instance.scheduler.reserve_step_tokens(self, token_count)
        self._limit_chunks()
        return ended_request_ids

    def finish_request(self, request: Request) -> dict[str, Any] | None:
        """Returns the parameters that a router other than the gateway passes on."""
        prefill = self._order.remove_entry(request)
        if prefill is None:
            return None
        self._loads.cancel_load(prefill)
        offer = prefill.offer
        if offer is None or not offer.unreleased_parts:
            self._agent.remove_request(prefill.agent_id, request.status in COMPLETED_STATUSES)
            return None
        self._offers.check_digest(offer)
        if request.status not in COMPLETED_STATUSES:
            self._offers.cancel_offer(offer)
        if offer.is_cancelled:
            return None
        blocks = itertools.chain(*self._get_blocks(request))
        prefill.final_blocks = [block for block in blocks if not block.is_null]
        self._block_pool.touch(prefill.final_blocks)
        self._sample_held_blocks()
        if not prefill.returns_handoff:
            return None
        return {
            "do_remote_decode": False,
            "do_remote_prefill": True,
            # Unused, but llm-d's coordinator drops parameters in which this list is empty.
            "remote_block_ids": [0],
            "request_id": offer.handoff.request_id,
            DISPATCH_PARAMETER: offer.handoff.to_dispatch(self._agent.get_unit_time()),
        }

    def _create_source(self, context: NodeContext) -> _native.Source:
        """Gateways find the agent through the engine core's rank."""
        options = context.create_core_source_options(self._instance.layout.rank_count)
        if self._instance.nodes.options.api_address:
            set_options(options, service_address=self._agent.get_address())
        return _native.Source(context.runtime, options)

    def _limit_chunks(self) -> None:
        """vLLM takes a plan, and starts and ends a load, only between steps. With full steps of
        a long prompt, a request with a history would wait for two more of them."""
        scheduler = self._instance.scheduler
        prefills = [each for each in self._order.entries.values() if each.abort_time is None]
        needs_limit = any(each.state != State.COMPUTING for each in prefills) and any(
            each.count_remaining_tokens() > scheduler.step_token_budget
            for each in prefills
            if each.state == State.COMPUTING
        )
        token_count = SHORT_STEP_FACTOR * self._instance.step_work
        scheduler.limit_chunks(token_count if needs_limit else None)

    def _run_commands(self) -> None:
        has_commands = self._instance.nodes.options.history_transfer
        commands = self._agent.take_commands() if has_commands else []
        for command in commands:
            prefill = self._order.entries_by_agent_id.get(command.request_id)
            if command.kind in HISTORY_OFFER_COMMANDS:
                self._history_offers.run_command(command, prefill)
            elif prefill is not None:
                self._run_command(prefill, command)
        cancelled_ids = self._agent.take_cancellations()
        for agent_id in cancelled_ids:
            if (prefill := self._offered_prefills.get(agent_id)) and prefill.offer:
                self._offers.cancel_offer(prefill.offer)
            if prefill := self._order.entries_by_agent_id.get(agent_id):
                self._decline_load(prefill)
                self._order.abort_entry(prefill)
        if commands or cancelled_ids:
            self._order.update_order()

    def _run_command(self, prefill: Prefill, command: _native.Command) -> None:
        if command.kind == CommandKind.OFFER_HANDOFF and prefill.handoff:
            prefill.handoff = command.handoff
            if not prefill.returns_handoff:
                self._create_offer(prefill, GATEWAY_CLAIM_TIMEOUT)
        elif command.kind == CommandKind.LOAD and prefill.state == State.COMPUTING:
            self._agent.decline_load(prefill.agent_id)
        elif command.kind == CommandKind.LOAD:
            prefill.state = State.WAITING_FOR_BLOCKS
            self._loads.open_load(prefill, command)
        elif command.kind == CommandKind.CANCEL_LOAD:
            self._loads.cancel_load(prefill, command.reason)
            if prefill.has_unstarted_load():
                prefill.state = State.WAITING_FOR_COMMAND
                self._agent.finish_load(prefill.agent_id, command.reason)
        elif command.kind == CommandKind.PREFILL:
            prefill.state = State.COMPUTING

    def _decline_blocked_loads(self, output: SchedulerOutput) -> None:
        """A load pins pages of its source, so it never waits for memory. It may wait behind
        requests that this step computes, and for its grammar."""
        for prefill in self._order.entries.values():
            is_queued = prefill.request.status == RequestStatus.WAITING
            is_blocked = is_queued and not output.num_scheduled_tokens
            if prefill.state == State.ALLOCATING or (prefill.has_unstarted_load() and is_blocked):
                self._decline_load(prefill)

    def _decline_load(self, prefill: Prefill) -> None:
        self._loads.cancel_load(prefill)
        if prefill.has_unstarted_load():
            prefill.state = State.WAITING_FOR_COMMAND
            self._agent.decline_load(prefill.agent_id)

    def _handle_load_end(self, prefill: Prefill, is_loaded: bool) -> None:
        # vLLM schedules a loaded request without asking.
        prefill.state = State.COMPUTING if is_loaded else State.WAITING_FOR_COMMAND
        if is_loaded:
            prefill.computed_token_count = prefill.request.num_computed_tokens

    def _create_offer(self, prefill: Prefill, claim_timeout: float) -> None:
        assert prefill.handoff is not None
        tokens = range(
            self._instance.round_to_page(prefill.handoff.begin_token),
            prefill.transferred_token_count,
        )
        if not tokens:  # The decode instance has reported a longer prompt than this one.
            prefill.handoff = None
            return
        self._offered_prefills[prefill.agent_id] = prefill
        prefill.offer = self._offers.create_offer(
            prefill.request,
            prefill.handoff,
            tokens,
            lambda _: self._handle_release(prefill),
            claim_timeout,
        )

    def _create_router_offer(self, prefill: Prefill, handoff: _native.Handoff) -> None:
        """Offers a whole prompt in its last step. It never waits for staging pages: another
        router's decode instance waits for its own, so each could hold what the other needs."""
        nodes = self._instance.nodes
        page_count = self._instance.layout.count_pages(prefill.transferred_token_count, 0)
        if self._offers.can_stage(page_count):
            self._create_offer(prefill, nodes.options.claim_timeout)
        else:
            logger.warning("No handoff for %r: staging_bytes is exhausted", handoff.request_id)
            attempt_id = AttemptId(handoff.request_id, handoff.attempt)
            nodes.telemetry.record_event("offer_skipped", attempt_id, reason="staging_full")

    def _retain_computed_parts(self, prefill: Prefill) -> None:
        is_complete = prefill.count_remaining_tokens() == 0
        if is_complete and prefill.handoff and prefill.offer is None:
            self._create_router_offer(prefill, prefill.handoff)
        if prefill.offer and not prefill.offer.is_cancelled:
            self._offers.retain_parts(
                prefill.offer,
                self._get_blocks(prefill.request),
                math.inf if is_complete else prefill.computed_token_count,
                prefill.required_step_count,
            )

    def _handle_release(self, prefill: Prefill) -> None:
        del self._offered_prefills[prefill.agent_id]
        if prefill.request.is_finished():
            self._block_pool.free_blocks(reversed(prefill.final_blocks))
            is_completed = prefill.request.status in COMPLETED_STATUSES
            self._agent.remove_request(prefill.agent_id, is_completed)
            self._sample_held_blocks()

    def _get_blocks(self, request: Request) -> list[list[KVCacheBlock]]:
        """Returns those of each cache group."""
        return list(self._instance.cache_manager.get_blocks(request.request_id).blocks)

    def _sample_held_blocks(self) -> None:
        block_count = sum(len(each.final_blocks) for each in self._offered_prefills.values())
        self._instance.nodes.telemetry.add_sample("held_blocks", value=block_count)
