"""Joins vLLM's scheduler to the prefill agent, in the engine core process.

A decode instance may read a part of a prompt before the request ends, and vLLM frees the blocks of
a preempted request without asking. So each computed part holds a reference to its blocks, until
every rank has reported that no socket and no device copy accesses them.
"""

import itertools
import logging
from dataclasses import dataclass, field
from typing import Any

from vllm.v1.core.kv_cache_utils import KVCacheBlock
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request

from kvhandoff import _native
from kvhandoff._node import set_options
from kvhandoff.vllm._messages import AttemptId, PageMapping, PartId, PrefillStep, Publication
from kvhandoff.vllm._nodes import NodeContext
from kvhandoff.vllm._parameters import DISPATCH_PARAMETER, TransferParameters
from kvhandoff.vllm._scheduler import COMPLETED_STATUSES, Entry, Instance, PrefillOrder
from kvhandoff.vllm._scheduler_control import can_truncate_prompt, truncate_prompt

logger = logging.getLogger("vllm.kvhandoff")

# The agent cancels a gateway's offers, so they need no timeout of their own.
GATEWAY_CLAIM_TIMEOUT = 3600.0
# The `agent_id` of a refused request. The agent ignores calls with it.
NO_AGENT_ID = 2**64 - 1


@dataclass
class Part:
    page_range: _native.PagedPart
    # The number of tokens after which no step writes its pages, unless the prompt ends before.
    end_token: int
    is_last: bool
    unreleased_rank_count: int
    # Set when the step that completes the part is scheduled.
    blocks: list[KVCacheBlock] = field(default_factory=list)
    # Set when the workers are told to publish it.
    pages: PageMapping | None = None


@dataclass(eq=False, kw_only=True)
class Prefill(Entry):
    # None if the request is not for a decode instance, or its offers are cancelled.
    handoff: _native.Handoff | None
    # Whether the response takes the handoff to another router.
    returns_handoff: bool
    transferred_token_count: int
    # Set when the offers are created.
    content_digest: bytes | None = None
    # The number of steps that have to end before a part that is computed now may be published.
    required_step_count: int = 0
    unreleased_parts: dict[int, Part] = field(default_factory=dict)
    # All blocks of the finished request. Freeing them together keeps vLLM's eviction order.
    final_blocks: list[KVCacheBlock] = field(default_factory=list)


class PrefillScheduler:
    def __init__(self, instance: Instance, endpoints: list[_native.SourceEndpoint]) -> None:
        self._instance = instance
        self._block_pool = instance.cache_manager.block_pool
        self._agent = instance.nodes.start_node(
            lambda context: _native.PrefillAgent(
                context.runtime,
                instance.create_agent_options(context, port_offset=1),
                endpoints,
                instance.layout.to_description(),
                can_interleave=instance.config.scheduler_config.enable_chunked_prefill,
            )
        )
        self._source = instance.nodes.start_node(self._create_source)
        instance.identifier.watch_adapter_names(self._agent.set_adapters)
        self._order = PrefillOrder[Prefill](self._agent, instance.scheduler)
        # The requests that have unreleased parts, by `agent_id`.
        self._offers: dict[int, Prefill] = {}
        # The computed parts that wait, each with the number of steps that have to end first.
        self._unpublished_parts: dict[PartId, int] = {}
        self._started_step_count = self._finished_step_count = 0
        self._next_step = PrefillStep()

    def is_registered(self) -> bool:
        """Thread-safe."""
        return self._source.is_registered()

    def start_drain(self) -> None:
        self._agent.start_drain()
        self._source.start_drain()

    def has_offers(self) -> bool:
        return bool(self._offers)

    def has_uncomputed_prompts(self) -> bool:
        prefills = self._order.entries.values()
        return any(each.handoff and each.needs_prefill() for each in prefills)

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
        cached_token_count = self._instance.cache_manager.get_computed_blocks(request)[1]
        cached_token_count = min(cached_token_count, prompt_token_count - 1)
        accepted = self._agent.add_request(
            dispatch,
            parameters.get_event_request_id(request),
            prompt_token_count,
            cached_token_count,
            self._instance.get_priority(request),
            request.lora_request is not None,
        )
        if needs_truncation:
            self._instance.identifier.compute_digest(request)  # It keeps that of the whole prompt.
            truncate_prompt(request, token_count)
        prefill = Prefill(
            request=request,
            agent_id=accepted.request_id if accepted else NO_AGENT_ID,
            is_from_gateway=bool(dispatch),
            returns_handoff=not dispatch or parameters.is_proxied,
            computed_token_count=cached_token_count,
            transferred_token_count=token_count,
            handoff=accepted.handoff if accepted and has_handoff else None,
        )
        self._order.add_entry(prefill)
        if accepted is None:
            self._order.abort_entry(prefill)
        elif not prefill.returns_handoff:
            self._create_offers(prefill, GATEWAY_CLAIM_TIMEOUT)
        self._order.update_order()

    def is_deferred(self, request: Request) -> bool:
        prefill = self._order.entries.get(request.request_id)
        return prefill is not None and self._order.is_deferred(prefill)

    def start_step(self, output: SchedulerOutput) -> PrefillStep:
        self._started_step_count += 1
        prefills = self._order.list_scheduled_entries(output)
        self._next_step.started_attempts = [
            AttemptId(prefill.handoff.request_id, prefill.handoff.attempt)
            for prefill in prefills
            if prefill.handoff and prefill.start_index is None
        ]
        for prefill in prefills:
            # During the step, a worker may read an adapter's files, and another connector may fail
            # to load a prefix. Both are checked after it.
            may_load = prefill.start_index is None and self._instance.scheduler.has_other_connectors
            if prefill.request.lora_request or may_load:
                prefill.required_step_count = self._started_step_count
        self._cancel_outdated_offers()
        self._order.start_step(output, prefills)
        for prefill in prefills:
            self._retain_computed_parts(prefill)
        self._publish_parts()
        step, self._next_step = self._next_step, PrefillStep()
        step.has_pending_work = self._instance.scheduler.has_unfinished_requests()
        # A paused scheduler does not count its requests.
        step.is_paused = not step.has_pending_work and self.has_uncomputed_prompts()
        step_group = self._instance.nodes.options.data_parallel_rank.step_group
        has_dummy_step = bool(step_group) and not output.num_scheduled_tokens
        step.precedes_dummy_step = has_dummy_step and not step.is_paused
        return step

    def finish_step(self, released_parts: list[PartId]) -> None:
        self._finished_step_count += 1
        self._order.finish_step()
        for part_id in released_parts:
            self._handle_release(part_id)
        cancelled_ids = (
            self._agent.take_cancellations() if self._offers or self._order.entries else []
        )
        for agent_id in cancelled_ids:
            if prefill := self._offers.get(agent_id):
                self._cancel_offers(prefill)
            if prefill := self._order.entries_by_agent_id.get(agent_id):
                self._order.abort_entry(prefill)
        if cancelled_ids:
            self._order.update_order()

    def cancel_invalid_offers(self, invalid_block_ids: set[int]) -> None:
        """Another connector has failed to load these blocks, and vLLM will compute them again."""
        for prefill in self._offers.values():
            parts = prefill.unreleased_parts.values()
            if any(block.block_id in invalid_block_ids for part in parts for block in part.blocks):
                self._cancel_offers(prefill)

    def finish_request(self, request: Request) -> dict[str, Any] | None:
        """Returns the parameters that a router other than the gateway passes on."""
        prefill = self._order.remove_entry(request)
        if prefill is None:
            return None
        if not prefill.unreleased_parts:
            self._agent.remove_request(prefill.agent_id, request.status in COMPLETED_STATUSES)
            return None
        self._check_digest(prefill)
        if request.status not in COMPLETED_STATUSES:
            self._cancel_offers(prefill)
        if prefill.handoff is None:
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
            "request_id": prefill.handoff.request_id,
            DISPATCH_PARAMETER: prefill.handoff.to_dispatch(self._agent.get_unit_time()),
        }

    def _create_source(self, context: NodeContext) -> _native.Source:
        """The workers cannot tell an idle engine core from a stopped one, so this process sends
        heartbeats as one more rank of the pod. Gateways find the agent through that rank."""
        rank_count = self._instance.layout.rank_count
        options = context.create_source_options(rank_count, rank_count)
        if self._instance.nodes.options.api_address:
            set_options(options, service_address=self._agent.get_address())
        return _native.Source(context.runtime, options)

    def _create_offers(self, prefill: Prefill, claim_timeout: float) -> None:
        assert prefill.handoff is not None
        layout, token_count = self._instance.layout, prefill.transferred_token_count
        prefill.content_digest = self._instance.identifier.compute_digest(prefill.request)
        page_ranges, groups = layout.split_prompt(token_count, 0), layout.groups
        for index, page_range in enumerate(page_ranges):
            end_token = page_range.end * groups[page_range.group_index].page_tokens
            is_last = page_range is page_ranges[-1]
            prefill.unreleased_parts[index] = Part(
                page_range, end_token, is_last, layout.rank_count
            )
        self._offers[prefill.agent_id] = prefill
        prompt = _native.PagedPrompt(prefill.handoff, token_count, prefill.content_digest)
        self._next_step.offers.append((prefill.agent_id, prompt, claim_timeout))

    def _create_router_offers(self, prefill: Prefill, handoff: _native.Handoff) -> None:
        """Offers a whole prompt in its last step. It never waits for staging pages: another
        router's decode instance waits for its own, so each could hold what the other needs."""
        nodes = self._instance.nodes
        page_count = self._instance.layout.count_pages(prefill.transferred_token_count, 0)
        page_count += sum(
            len(self._get_part(part_id).blocks) for part_id in self._unpublished_parts
        )
        if self._instance.staging.can_allocate(page_count):
            self._create_offers(prefill, nodes.options.claim_timeout)
        else:
            logger.warning("No handoff for %r: staging_bytes is exhausted", handoff.request_id)
            attempt_id = AttemptId(handoff.request_id, handoff.attempt)
            nodes.telemetry.record_event("offer_skipped", attempt_id, reason="staging_full")

    def _retain_computed_parts(self, prefill: Prefill) -> None:
        is_complete = prefill.count_remaining_tokens() == 0
        if prefill.handoff is None:
            return
        if is_complete and prefill.content_digest is None:
            self._create_router_offers(prefill, prefill.handoff)
        for index, part in prefill.unreleased_parts.items():
            if part.blocks or not (is_complete or part.end_token <= prefill.computed_token_count):
                continue
            blocks = self._get_blocks(prefill.request)[part.page_range.group_index]
            part.blocks = blocks[part.page_range.begin : part.page_range.end]
            assert not any(block.is_null for block in part.blocks), "vLLM has dropped a page"
            self._block_pool.touch(part.blocks)
            self._unpublished_parts[prefill.agent_id, index] = prefill.required_step_count

    def _publish_parts(self) -> None:
        staging = self._instance.staging
        for part_id in list(self._unpublished_parts):
            prefill = self._offers[part_id[0]]
            self._check_digest(prefill)
            if len(self._get_part(part_id).blocks) > staging.capacity:
                self._cancel_offers(prefill)
        for part_id, step_count in list(self._unpublished_parts.items()):
            prefill, part = self._offers[part_id[0]], self._get_part(part_id)
            if step_count > self._finished_step_count:
                continue
            if not staging.can_allocate(len(part.blocks)):
                break
            del self._unpublished_parts[part_id]
            part.pages = staging.map_pages([block.block_id for block in part.blocks])
            assert prefill.handoff is not None
            attempt_id = AttemptId(prefill.handoff.request_id, prefill.handoff.attempt)
            ended_attempt = attempt_id if part.is_last else None
            self._next_step.publications.append(Publication(part_id, part.pages, ended_attempt))

    def _cancel_outdated_offers(self) -> None:
        for prefill in self._offers.values():
            if self._instance.identifier.has_outdated_weights(prefill.request):
                self._cancel_offers(prefill)

    def _check_digest(self, prefill: Prefill) -> None:
        if self._instance.identifier.compute_digest(prefill.request) != prefill.content_digest:
            self._cancel_offers(prefill)

    def _cancel_offers(self, prefill: Prefill) -> None:
        if prefill.handoff is not None:
            prefill.handoff = None
            self._next_step.cancelled_ids.append(prefill.agent_id)
            for index in prefill.unreleased_parts:
                self._unpublished_parts.pop((prefill.agent_id, index), None)

    def _handle_release(self, part_id: PartId) -> None:
        agent_id, index = part_id
        prefill, part = self._offers[agent_id], self._get_part(part_id)
        part.unreleased_rank_count -= 1
        if part.unreleased_rank_count > 0:
            return
        del prefill.unreleased_parts[index]
        self._block_pool.free_blocks(reversed(part.blocks))
        if part.pages is not None:
            self._instance.staging.free_pages(part.pages)
        if prefill.unreleased_parts:
            return
        del self._offers[agent_id]
        if prefill.request.is_finished():
            self._block_pool.free_blocks(reversed(prefill.final_blocks))
            self._agent.remove_request(agent_id, prefill.request.status in COMPLETED_STATUSES)
            self._sample_held_blocks()

    def _get_part(self, part_id: PartId) -> Part:
        return self._offers[part_id[0]].unreleased_parts[part_id[1]]

    def _get_blocks(self, request: Request) -> list[list[KVCacheBlock]]:
        """Returns those of each cache group."""
        return list(self._instance.cache_manager.get_blocks(request.request_id).blocks)

    def _sample_held_blocks(self) -> None:
        block_count = sum(len(prefill.final_blocks) for prefill in self._offers.values())
        self._instance.nodes.telemetry.add_sample("held_blocks", value=block_count)
