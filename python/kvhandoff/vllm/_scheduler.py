"""What both roles do in the engine core process: they give vLLM's steps to an agent, and make vLLM
compute prompts in that agent's order."""

import collections
import functools
import itertools
import json
import sys
import time
from collections.abc import Iterator, Sequence
from dataclasses import asdict, dataclass, field
from typing import Generic, TypeVar

from vllm import envs
from vllm.config import VllmConfig
from vllm.v1.core.kv_cache_manager import KVCacheBlocks, KVCacheManager
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request, RequestStatus

from kvhandoff import _native
from kvhandoff.vllm._extra_work import AdapterLoads, list_extra_work
from kvhandoff.vllm._frontend import create_cors_options, list_model_names
from kvhandoff.vllm._generation import create_generation_report
from kvhandoff.vllm._identity import RequestIdentifier
from kvhandoff.vllm._limits import create_request_limits
from kvhandoff.vllm._nodes import NodeContext, Nodes
from kvhandoff.vllm._replay_scheduler import ReplayScheduler
from kvhandoff.vllm._scheduler_control import SchedulerControl
from kvhandoff.vllm._staging_allocator import StagingAllocator

COMPLETED_STATUSES = (RequestStatus.FINISHED_LENGTH_CAPPED, RequestStatus.FINISHED_STOPPED)
# A gateway closes a request that its agent has ended. The engine fails the request only after this
# many seconds, so that the gateway has the agent's report before it sees an error.
ABORT_DELAY = 1.0
# A step reads all weights, which takes about as long as computing this many tokens.
GPU_STEP_WORK = 128
CPU_STEP_WORK = 32
# For each token, a layer multiplies about 12 * hidden_size ** 2 weights, and 2 * hidden_size cached
# values for each earlier token.
ATTENTION_TOKENS_PER_HIDDEN_UNIT = 6


@dataclass(frozen=True)
class Instance:
    """What the roles of one engine core share."""

    config: VllmConfig
    scheduler: SchedulerControl
    cache_manager: KVCacheManager
    layout: _native.PagedLayout
    page_bytes: int
    staging: StagingAllocator
    identifier: RequestIdentifier
    nodes: Nodes
    replays: ReplayScheduler
    # Empty unless several ranks hold the same state.
    relay_endpoints: list[_native.SourceEndpoint]
    # The roles share the workers' receivers.
    load_ids: Iterator[int] = field(default_factory=itertools.count)

    @functools.cached_property
    def page_tokens(self) -> int:
        """The unit in which the agents count memory."""
        return min(group.page_tokens for group in self.layout.groups)

    @functools.cached_property
    def retentions(self) -> set[_native.Retention]:
        return {group.retention for group in self.layout.groups}

    @functools.cached_property
    def step_work(self) -> int:
        return CPU_STEP_WORK if self.config.device_config.device_type == "cpu" else GPU_STEP_WORK

    def count_cache_pages(self) -> int:
        return int(self.cache_manager.block_pool.num_gpu_blocks) - 1  # One is the null block.

    def count_transferred_tokens(self, request: Request) -> int:
        """The decode instance computes the last prompt token, to sample from it. That needs the
        window or the recurrent state from before this token."""
        # Several MTP modules read this far ahead, so the last tokens' state depends on sampling.
        if (lookahead_count := self.config.num_prefill_lookahead_tokens) > 1:
            return max(int(request.num_prompt_tokens - lookahead_count), 0)
        return int(request.num_prompt_tokens) - (self.retentions != {_native.Retention.ALL})

    def round_to_page(self, token_index: int) -> int:
        return token_index - token_index % self.page_tokens

    def get_transferred_tokens(self, request: Request, handoff: _native.Handoff) -> range:
        """Both instances of `handoff` get the same result. An invalid history is empty."""
        begin = self.round_to_page(handoff.begin_token)
        if handoff.end_token == 0:
            return range(begin, self.count_transferred_tokens(request))
        is_valid = handoff.end_token < request.num_prompt_tokens
        return range(begin, self.round_to_page(handoff.end_token) if is_valid else begin)

    def find_prefix_hit(self, request: Request) -> tuple[KVCacheBlocks, int]:
        """Returns its blocks and its length. A gateway may plan with them, so they become the last
        that vLLM evicts. Unlike a reference, that cannot keep memory from an earlier request."""
        cached_blocks, token_count, *_ = self.cache_manager.get_computed_blocks(request)
        if self.nodes.options.history_transfer:
            for blocks in cached_blocks.blocks:
                self.cache_manager.block_pool.touch(blocks)
                self.cache_manager.block_pool.free_blocks(reversed(blocks))
        return cached_blocks, token_count

    def describe_generation(self, request: Request) -> str:
        """Returns the request's `GenerationReport` as JSON."""
        report = create_generation_report(request, self.nodes.fingerprint, self.identifier)
        return json.dumps(asdict(report))

    def get_priority(self, request: Request) -> int:
        if self.config.scheduler_config.policy != "priority":
            return 0
        return int(min(max(request.priority, -sys.maxsize), sys.maxsize))

    def is_overtaken(self, request: Request, other: Request) -> bool:
        """Returns whether `other` arrived after `request`, but precedes it in vLLM's queue."""
        is_more_urgent = self.get_priority(other) < self.get_priority(request)
        return is_more_urgent and other.arrival_time > request.arrival_time

    def create_agent_options(
        self, context: NodeContext, port_offset: int, can_load_history: bool = False
    ) -> _native.AgentOptions:
        hidden_size = self.config.model_config.get_hidden_size()
        cache_tokens = self.count_cache_pages() * self.page_tokens // len(self.layout.groups)
        step_group = self.nodes.options.data_parallel_rank.step_group
        has_histories = self.nodes.options.history_transfer
        return context.create_agent_options(
            port_offset,
            self.layout.rank_count,
            model_names=list_model_names(self.config),
            limits=create_request_limits(self.config),
            cors=create_cors_options(),
            group_step_tokens=self.scheduler.step_token_budget if step_group else 0,
            # The Rust frontend loads no plugin, so it lacks the check of _api_server.py.
            # None stands for "auto" in vLLM 0.36, which may select that frontend.
            fails_aborted_requests=envs.VLLM_USE_RUST_FRONTEND is False,
            work_model=(
                self.step_work,
                ATTENTION_TOKENS_PER_HIDDEN_UNIT * hidden_size,
                self.scheduler.step_token_budget,
            ),
            prefix_cache_tokens=cache_tokens if self.cache_manager.enable_caching else 0,
            history=_native.HistoryOptions(
                has_histories, has_histories and can_load_history, self.page_tokens
            ),
        )


@dataclass(eq=False, kw_only=True)
class Entry:
    """A request that the agent knows."""

    request: Request
    agent_id: int
    is_from_gateway: bool
    # The tokens that are cached or scheduled. Until the first step, it is an estimate.
    computed_token_count: int
    # Increases in the order in which vLLM started the requests. None while the request waits.
    start_index: int | None = None
    abort_time: float | None = None
    # vLLM has given it blocks, for a load or on a decode instance.
    is_allocated: bool = False
    # Its load was discarded, but it is still in vLLM's queue of the requests that hold blocks.
    needs_requeue: bool = False

    def count_remaining_tokens(self) -> int:
        return int(self.request.num_prompt_tokens) - self.computed_token_count

    def needs_prefill(self) -> bool:
        return self.count_remaining_tokens() > 0

    def get_engine_order(self) -> tuple[int, ...]:
        """vLLM gives its token budget to the running requests first, then to those that have
        loaded state, and then to its queue."""
        if self.start_index is not None:
            return 0, self.start_index
        return 1, self.request.num_computed_tokens == 0, self.request.priority, self.agent_id


EntryT = TypeVar("EntryT", bound=Entry)


class PrefillOrder(Generic[EntryT]):
    """One agent's unfinished requests. vLLM cannot be told which of them to compute, so this class
    defers the others: a waiting one gets no token count, and a running one is not eligible."""

    def __init__(self, agent: _native.Agent, scheduler: SchedulerControl) -> None:
        self.entries: dict[str, EntryT] = {}
        self.entries_by_agent_id: dict[int, EntryT] = {}
        self._agent = agent
        self._scheduler = scheduler
        self._deferred_entries: set[EntryT] = set()
        self._aborted_entries: set[EntryT] = set()
        self._start_indices = itertools.count()
        # For each step whose output is still to come, whether it computes a part of a prompt.
        self._steps_in_flight: collections.deque[bool] = collections.deque()
        self._is_blocked = False
        self._adapter_loads = AdapterLoads(scheduler.lora_config)
        scheduler.add_pause_listener(agent.set_paused)

    def add_entry(self, entry: EntryT) -> None:
        self.entries[entry.request.request_id] = self.entries_by_agent_id[entry.agent_id] = entry

    def remove_entry(self, request: Request) -> EntryT | None:
        if entry := self.entries.pop(request.request_id, None):
            self.entries_by_agent_id.pop(entry.agent_id, None)
            self._aborted_entries.discard(entry)
        return entry

    def list_scheduled_entries(self, output: SchedulerOutput) -> list[EntryT]:
        return [self.entries[key] for key in output.num_scheduled_tokens if key in self.entries]

    def abort_entry(self, entry: EntryT) -> None:
        entry.abort_time = time.monotonic() + ABORT_DELAY
        self._aborted_entries.add(entry)

    def is_deferred(self, entry: EntryT) -> bool:
        return entry in self._deferred_entries

    def update_order(self) -> None:
        """Selects the prompts of the next step."""
        deferred_entries = self._aborted_entries.union(self._list_later_entries())
        for entry in deferred_entries ^ self._deferred_entries:
            self._scheduler.set_paused(entry.request, entry in deferred_entries)
        self._deferred_entries = deferred_entries

    def start_step(
        self,
        output: SchedulerOutput,
        computed_entries: list[EntryT],
        replayed_chunks: Sequence[tuple[int, int, int]] = (),
    ) -> None:
        """`computed_entries` are those of `output` whose prompt this instance is computing."""
        for request_id in self.entries.keys() & (output.preempted_req_ids or ()):
            self.entries[request_id].computed_token_count = 0
            self.entries[request_id].start_index = None
        chunks = list(replayed_chunks)
        extra_work = {}
        for entry in computed_entries:
            request = entry.request
            end = request.num_computed_tokens + output.num_scheduled_tokens[request.request_id]
            entry.computed_token_count = min(end, request.num_prompt_tokens)
            if entry.start_index is None:
                entry.start_index = next(self._start_indices)
            if request.num_computed_tokens < request.num_prompt_tokens:
                chunks.append(
                    (entry.agent_id, request.num_computed_tokens, entry.computed_token_count)
                )
                extra_work[entry.agent_id] = self._adapter_loads.record_use(
                    request
                ) + list_extra_work(
                    request,
                    entry.computed_token_count - request.num_computed_tokens,
                    output.scheduled_encoder_inputs.get(request.request_id, ()),
                )
        self._steps_in_flight.append(bool(chunks))
        if chunks:
            self._agent.start_prefill_step(chunks, extra_work)
        # The selected requests may need the blocks or the slots of deferred ones.
        self._is_blocked = not chunks and bool(self._deferred_entries - self._aborted_entries)
        self._fail_aborted_requests()
        self.update_order()

    def finish_step(self) -> None:
        if self._steps_in_flight.popleft():
            self._agent.finish_prefill_step()

    def _list_later_entries(self) -> list[EntryT]:
        # Without a gateway, vLLM's own scheduling policy applies.
        if self._is_blocked or not any(entry.is_from_gateway for entry in self.entries.values()):
            return []
        if sum(entry.needs_prefill() for entry in self.entries.values()) < 2:
            return []
        order = [
            entry
            for agent_id in self._agent.get_prefill_order(sys.maxsize)
            if (entry := self.entries_by_agent_id.get(agent_id)) and entry.count_remaining_tokens()
        ]
        token_budget = self._scheduler.step_token_budget
        for index, entry in enumerate(order):
            token_budget -= entry.count_remaining_tokens()
            if token_budget < 0:
                # It takes all of the budget that is left, so vLLM has to reach it last.
                is_last = entry is max(order[: index + 1], key=Entry.get_engine_order)
                return order[index + is_last :]
        return []

    def _fail_aborted_requests(self) -> None:
        for entry in self._aborted_entries:
            if entry.abort_time is not None and time.monotonic() >= entry.abort_time:
                self._scheduler.fail_request(entry.request)
