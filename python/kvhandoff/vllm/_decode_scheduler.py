"""Joins vLLM's scheduler to the decode agent, in the engine core process."""

import collections
import enum
import functools
import math
import operator
import time
import weakref
from dataclasses import dataclass, field
from typing import Any

from vllm.v1.core.kv_cache_manager import KVCacheBlocks
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request

from kvhandoff import _native
from kvhandoff._native import CommandKind, FallbackReason
from kvhandoff._node import set_options
from kvhandoff.vllm._cache_usage import correct_cache_usage
from kvhandoff.vllm._messages import (
    CancelLoad,
    LoadCommand,
    LoadReport,
    OpenLoad,
    PageMapping,
    ReportLoad,
    SetCollector,
    StartLoad,
)
from kvhandoff.vllm._nodes import NodeContext
from kvhandoff.vllm._parameters import TransferParameters
from kvhandoff.vllm._ranks import is_on_one_host
from kvhandoff.vllm._scheduler import COMPLETED_STATUSES, Entry, Instance, PrefillOrder
from kvhandoff.vllm._scheduler_control import is_compiling_grammar

# `max_tokens` defaults to the whole context, and reserving that would leave the cache nearly empty.
# So a request reserves at most a multiple of the mean length of recent responses.
OUTPUT_RESERVATION_FACTOR = 2
OUTPUT_SAMPLE_COUNT = 256
INITIAL_OUTPUT_TOKENS = 512
# The seconds in which an engine computes no token, allocates no block and receives no byte, after
# which it gives up the handoffs that may be the cause. Requests that overtook one do not count.
DEADLOCK_TIMEOUT = 1.5
# A longer time between two steps is a pause of this process, which proves nothing.
MAX_COUNTED_STEP_TIME = 0.1


class State(enum.Enum):
    WAITING_FOR_COMMAND = enum.auto()
    WAITING_FOR_BLOCKS = enum.auto()
    LOADING = enum.auto()
    LOADED = enum.auto()
    LOCAL = enum.auto()


@dataclass(eq=False, kw_only=True)
class Decode(Entry):
    dispatch: str
    # For each cache group.
    reserved_page_counts: list[int]
    state: State = State.WAITING_FOR_COMMAND
    recompute_time: float | None = None
    # That of its latest load.
    content_digest: bytes = b""
    is_allocated: bool = False
    # Its load was discarded, but it is still in vLLM's queue of the requests that hold blocks.
    needs_requeue: bool = False
    has_first_token: bool = False

    def needs_prefill(self) -> bool:
        return self.state == State.LOCAL and not self.has_first_token

    def get_path(self) -> str:
        return "transfer" if self.state == State.LOADED else "local_prefill"


@dataclass
class Load:
    """It outlives an aborted request, until every rank has ended it."""

    decode: Decode
    pages: PageMapping
    report_id: int
    start_time: float = field(default_factory=time.monotonic)
    progress_by_rank: dict[int, _native.LoadProgress] = field(default_factory=dict)
    failure: FallbackReason | None = None


class DecodeScheduler:
    def __init__(self, instance: Instance, relay_endpoints: list[_native.SourceEndpoint]) -> None:
        self._relay_endpoints = relay_endpoints
        self._instance = instance
        self._telemetry = instance.nodes.telemetry
        self._collector = instance.nodes.start_node(self._create_agent_and_collector)
        instance.identifier.watch_adapter_names(self._agent.set_adapters)
        self._order = PrefillOrder[Decode](self._agent, instance.scheduler)
        self._loads: dict[str, Load] = {}
        # The requests whose loads were accepted before their end arrived with a step's output.
        self._accepted_ids: set[str] = set()
        # With n > 1, each sample is a request with the same dispatch, which the first one loads.
        # The others wait for it, and then hit the prefix cache.
        self._owners_by_dispatch: dict[str, Decode] = {}
        self._output_lengths = collections.deque(
            [INITIAL_OUTPUT_TOKENS] * OUTPUT_SAMPLE_COUNT, OUTPUT_SAMPLE_COUNT
        )
        # For each step whose output is still to come, the requests that it computes.
        self._steps_in_flight: collections.deque[list[Decode]] = collections.deque()
        self._allocated_ids: list[int] = []
        self._reported_block_count = 0
        # The seconds for which each handoff has waited in an engine that makes no progress.
        self._blocked_times: dict[Decode, float] = {}
        self._last_step_time = 0.0
        self._next_commands: list[LoadCommand] = [SetCollector(self._collector.get_address())]
        self._report_free_memory()
        options = instance.nodes.options
        self._watcher: _native.FleetWatcher | None = None
        if options.trackers and (options.api_address or options.admin_port):
            address = self._agent.get_address() if options.api_address else None
            self._watcher = instance.nodes.start_node(
                lambda context: context.create_watcher(address)
            )

    def is_registered(self) -> bool:
        """Thread-safe."""
        return self._watcher is None or self._watcher.is_registered()

    def start_drain(self) -> None:
        self._agent.start_drain()

    def has_unreported_blocks(self) -> bool:
        """vLLM frees some blocks after the last hook of a step, so another step has to follow."""
        free_block_count = self._instance.cache_manager.block_pool.get_num_free_blocks()
        return bool(free_block_count != self._reported_block_count)

    def add_request(self, request: Request, parameters: TransferParameters) -> None:
        """Raises ValueError, without any effect, if the dispatch is malformed."""
        instance, sampling = self._instance, request.sampling_params
        cached_blocks, cached_token_count, *_ = instance.cache_manager.get_computed_blocks(request)
        min_output_tokens = (
            request.max_tokens if sampling.ignore_eos else max(sampling.min_tokens, 1)
        )
        typical_length = (
            OUTPUT_RESERVATION_FACTOR * sum(self._output_lengths) // OUTPUT_SAMPLE_COUNT
        )
        output_tokens = min(request.max_tokens, max(min_output_tokens, typical_length))
        # A step allocates slots for the proposals that it verifies, and for the next ones.
        output_tokens += instance.config.num_speculative_tokens
        output_tokens += instance.config.num_lookahead_tokens
        page_counts = instance.layout.count_peak_pages(request.num_prompt_tokens + output_tokens)
        page_count = min(sum(page_counts), instance.count_cache_pages())
        shared_page_count = sum(
            block.ref_cnt > 0 and not block.is_null
            for blocks in cached_blocks.blocks
            for block in blocks
        )
        token_count = instance.count_transferred_tokens(request)
        loaded_page_count = instance.layout.count_pages(token_count, cached_token_count)
        can_stage = instance.staging.is_staged and loaded_page_count <= instance.staging.capacity
        is_first = parameters.dispatch not in self._owners_by_dispatch
        has_events = is_first and bool(request.kv_transfer_params)
        arrival = set_options(
            _native.DecodeArrival(),
            dispatch=parameters.dispatch if is_first or parameters.is_from_gateway() else "",
            engine_request_id=parameters.get_event_request_id(request) if has_events else "",
            prompt_tokens=request.num_prompt_tokens,
            cached_tokens=cached_token_count,
            min_output_tokens=min_output_tokens,
            required_memory=self._convert_to_memory(
                max(page_count - shared_page_count, 0), loaded_page_count if can_stage else 0
            ),
        )
        if parameters.is_from_gateway():
            set_options(arrival, generation_report=instance.describe_generation(request))
        decode = Decode(
            request=request,
            agent_id=self._agent.add_request(arrival),
            is_from_gateway=parameters.is_from_gateway(),
            computed_token_count=cached_token_count,
            dispatch=parameters.dispatch,
            reserved_page_counts=page_counts,
        )
        self._order.add_entry(decode)
        if parameters.do_remote_prefill:
            correct_cache_usage(request)
        if decode.dispatch:
            self._owners_by_dispatch.setdefault(decode.dispatch, decode)
        self._run_commands()

    def count_loadable_tokens(self, request: Request, cached_token_count: int) -> int | None:
        """Returns None while the request has to wait."""
        decode = self._order.entries.get(request.request_id)
        if decode is None:
            return 0
        if decode.is_allocated:
            self._instance.scheduler.release_reservation(request)
        if decode.needs_requeue:
            # If it did not fit, the loads behind it could never run and free their blocks. vLLM
            # moves a skipped request without blocks to the head of its ordinary queue.
            decode.needs_requeue = False
            return None
        if decode.state == State.WAITING_FOR_BLOCKS:
            end = self._instance.count_transferred_tokens(request)
            token_count = max(end - cached_token_count, 0)
            page_count = self._instance.layout.count_pages(end, cached_token_count)
            if page_count > self._instance.staging.capacity:
                return 0
            return token_count if self._instance.staging.can_allocate(page_count) else None
        owner = self._owners_by_dispatch.get(decode.dispatch, decode)
        is_decided = {decode.state, owner.state} <= {State.LOADED, State.LOCAL}
        return 0 if is_decided and not self._order.is_deferred(decode) else None

    def handle_allocation(self, request: Request, blocks: KVCacheBlocks, token_count: int) -> None:
        """Loads the last `token_count` tokens of the prompt. vLLM may pass 0 in any state."""
        decode = self._order.entries.get(request.request_id)
        if decode is None:
            return
        if not decode.is_allocated:
            decode.is_allocated = True
            self._allocated_ids.append(decode.agent_id)
        if token_count > 0:
            self._start_load(decode, blocks, token_count)
        elif decode.state in (State.WAITING_FOR_COMMAND, State.WAITING_FOR_BLOCKS):
            self._decline_handoff(decode)

    def start_step(self, output: SchedulerOutput, has_remote_prompts: bool) -> list[LoadCommand]:
        """`has_remote_prompts` says whether this instance has prompts to compute for others."""
        self._end_deadlock(output, has_remote_prompts)
        decodes = self._order.list_scheduled_entries(output)
        self._steps_in_flight.append(decodes)
        prefills = [each for each in decodes if each.needs_prefill()]
        self._order.start_step(output, prefills)
        self._reserve_step_tokens(output, prefills)
        self._report_free_memory()
        commands, self._next_commands = self._next_commands, []
        return commands

    def finish_step(self, reports: list[LoadReport], ended_request_ids: set[str]) -> set[str]:
        """Returns the requests whose loads vLLM is to end now. Each load is in one result."""
        self._order.finish_step()
        if decodes := self._steps_in_flight.popleft():
            self._agent.record_decode_step()
        for decode in decodes:
            self._record_first_token(decode)
        for report in reports:
            if report.request_id in self._accepted_ids:
                continue
            load = self._loads[report.request_id]
            previous = load.progress_by_rank.get(report.rank)
            if report.progress.received_bytes > (previous.received_bytes if previous else 0):
                self._record_progress([load.decode.request])
            load.progress_by_rank[report.rank] = report.progress
            if load.failure is None and report.failure is not None:
                self._cancel_load(load.decode, report.failure)  # On the other ranks.
        for load in self._loads.values():
            if load.failure is None and not self._has_current_digest(load.decode):
                self._cancel_load(load.decode, FallbackReason.CANCELLED)
        for request_id in self._loads.keys() & ended_request_ids:
            self._finish_load(self._loads.pop(request_id))
        repeated_ids = self._accepted_ids & ended_request_ids
        accepted_ids = set(filter(self._try_accept_load, list(self._loads)))
        self._accepted_ids = (self._accepted_ids - repeated_ids) | accepted_ids
        for load in self._loads.values():
            if load.progress_by_rank:
                progress = functools.reduce(operator.add, load.progress_by_rank.values())
                self._agent.report_load(load.decode.agent_id, progress)
        self._run_commands()
        return (ended_request_ids - repeated_ids) | accepted_ids

    def finish_request(self, request: Request) -> dict[str, Any] | None:
        """Returns the parameters of the response. vLLM keeps a running load's blocks by itself."""
        decode = self._order.remove_entry(request)
        if decode is None:
            return None
        if self._owners_by_dispatch.get(decode.dispatch) is decode:
            del self._owners_by_dispatch[decode.dispatch]
        self._cancel_load(decode, FallbackReason.CANCELLED)
        self._record_first_token(decode)
        if is_completed := request.status in COMPLETED_STATUSES:
            self._output_lengths.append(request.num_output_tokens)
        self._agent.remove_request(decode.agent_id, is_completed)
        return {"kv_path": decode.get_path()} if request.kv_transfer_params else None

    def _create_agent_and_collector(self, context: NodeContext) -> _native.LoadCollector:
        config, options = self._instance.config, self._instance.nodes.options
        agent = _native.DecodeAgent(
            context.runtime,
            self._instance.create_agent_options(context, port_offset=2),
            config.scheduler_config.max_num_seqs,
        )
        self._agent: _native.DecodeAgent = weakref.proxy(agent)  # The collector owns it.
        return _native.LoadCollector(
            context.runtime,
            agent,
            self._instance.layout.rank_count,
            *options.get_internal_hosts(is_on_one_host(config.parallel_config)),
            options.read_secret() or b"",
        )

    def _reserve_step_tokens(self, output: SchedulerOutput, prefills: list[Decode]) -> None:
        """vLLM looks at waiting requests only if the running ones leave some of a step's tokens.
        Otherwise no load would start, and no loaded request would run, during a local prefill.
        A stream that has started behind that prefill needs its tokens in every later step too."""
        waiting_count = sum(
            each.state != State.LOCAL and not each.has_first_token
            for each in self._order.entries.values()
        )
        stream_token_count = output.total_num_scheduled_tokens - sum(
            output.num_scheduled_tokens[each.request.request_id] for each in prefills
        )
        stream_count = sum(each.has_first_token for each in self._order.entries.values())
        min_token_count = stream_count * (1 + self._instance.config.num_speculative_tokens)
        stream_token_count = max(stream_token_count if waiting_count > 0 else 0, min_token_count)
        self._instance.scheduler.reserve_step_tokens(stream_token_count + waiting_count)

    def _record_progress(self, requests: list[Request]) -> None:
        """The requests before a handoff end eventually, but any number can overtake it."""
        self._blocked_times = {
            decode: blocked_time
            for decode, blocked_time in self._blocked_times.items()
            if all(self._instance.is_overtaken(decode.request, each) for each in requests)
        }

    def _end_deadlock(self, output: SchedulerOutput, has_remote_prompts: bool) -> None:
        """A waiting handoff holds blocks of its prefill instance, which may wait for this one in
        turn. So may that of a started load, if its blocks keep this instance from prefilling for
        others. And vLLM never starts a load that leaves no blocks for speculation."""
        now, decodes = time.monotonic(), self._order.entries.values()
        step_time = min(now - self._last_step_time, MAX_COUNTED_STEP_TIME)
        self._last_step_time = now
        states = [State.WAITING_FOR_BLOCKS, *[State.LOADING] * has_remote_prompts]
        is_paused = not self._instance.scheduler.has_unfinished_requests()
        self._blocked_times = {
            decode: self._blocked_times.get(decode, 0) + step_time
            for decode in decodes
            if decode.state in states and not is_paused and not is_compiling_grammar(decode.request)
        }
        if not self._blocked_times:
            return
        self._record_progress(
            [self._instance.scheduler.get_request(key) for key in output.num_scheduled_tokens]
            + [each.request for each in decodes if each.agent_id in self._allocated_ids]
        )
        for decode, blocked_time in self._blocked_times.items():
            if blocked_time < DEADLOCK_TIMEOUT:
                continue
            if decode.state == State.WAITING_FOR_BLOCKS:
                self._decline_handoff(decode)
            elif self._loads[decode.request.request_id].failure is None:
                self._cancel_load(decode, FallbackReason.CANCELLED)

    def _decline_handoff(self, decode: Decode) -> None:
        self._cancel_load(decode, FallbackReason.CANCELLED)
        decode.state = State.LOCAL
        self._agent.decline_handoff(decode.agent_id)

    def _run_commands(self) -> None:
        commands = self._agent.take_commands()
        for command in commands:
            decode = self._order.entries_by_agent_id.get(command.request_id)
            if decode is None:
                continue
            if decode.state == State.LOADED and command.kind != CommandKind.ABORT:
                self._discard_loaded_pages(decode)
            if command.kind == CommandKind.ABORT:
                self._order.abort_entry(decode)
            elif decode.state != State.LOCAL:
                self._run_command(decode, command)
        if commands:
            self._order.update_order()

    def _run_command(self, decode: Decode, command: _native.Command) -> None:
        if command.kind == CommandKind.PREFILL:
            decode.state = State.LOCAL
        elif command.kind == CommandKind.LOAD:
            decode.state, decode.recompute_time = State.WAITING_FOR_BLOCKS, command.recompute_time
            decode.content_digest = self._instance.identifier.compute_digest(decode.request)
            token_count = self._instance.count_transferred_tokens(decode.request)
            prompt = _native.PagedPrompt(command.handoff, token_count, decode.content_digest)
            self._next_commands.append(OpenLoad(decode.agent_id, prompt, self._relay_endpoints))
        else:
            self._cancel_load(decode, command.reason)
            if decode.state == State.WAITING_FOR_BLOCKS:
                decode.state = State.WAITING_FOR_COMMAND
                self._agent.finish_load(decode.agent_id, command.reason)

    def _start_load(self, decode: Decode, blocks: KVCacheBlocks, token_count: int) -> None:
        request, instance = decode.request, self._instance
        # The pages of the prefix hit are shared with other requests, and are never written.
        end = instance.count_transferred_tokens(request)
        cached_token_count = end - token_count
        block_ids = [
            block.block_id
            for part in instance.layout.split_prompt(end, cached_token_count)
            for block in blocks.blocks[part.group_index][part.begin : part.end]
        ]
        allocated_ids = []
        for group, group_blocks in zip(instance.layout.groups, blocks.blocks, strict=True):
            first_page, remainder = divmod(cached_token_count, group.page_tokens)
            assert remainder == 0, f"a prefix hit of {cached_token_count} tokens ends inside a page"
            new_blocks = group_blocks[first_page : math.ceil(end / group.page_tokens)]
            allocated_ids += [block.block_id for block in new_blocks if not block.is_null]
        assert block_ids == allocated_ids, "vLLM expects other pages than the layout transfers"
        pages = instance.staging.map_pages(block_ids)
        decode.state = State.LOADING
        report_id = self._collector.add_load(decode.agent_id)
        self._loads[request.request_id] = Load(decode, pages, report_id)
        self._next_commands += [
            StartLoad(
                decode.agent_id,
                request.request_id,
                cached_token_count,
                pages,
                decode.recompute_time,
            ),
            ReportLoad(decode.agent_id, self._collector.get_address(), report_id),
        ]

    def _cancel_load(self, decode: Decode, reason: FallbackReason) -> None:
        if decode.state in (State.WAITING_FOR_BLOCKS, State.LOADING):
            self._next_commands.append(CancelLoad(decode.agent_id, reason))
        if (load := self._loads.get(decode.request.request_id)) and load.failure is None:
            load.failure = reason

    def _has_current_digest(self, decode: Decode) -> bool:
        """The weights or the adapter can be replaced while a request waits or loads."""
        return self._instance.identifier.compute_digest(decode.request) == decode.content_digest

    def _discard_loaded_pages(self, decode: Decode) -> None:
        """The ranks may complete a load before its cancellation reaches them. vLLM has not used
        their result yet, and no block of an abandoned attempt may be used."""
        decode.state, decode.needs_requeue = State.WAITING_FOR_COMMAND, True
        self._instance.scheduler.discard_load(decode.request)

    def _try_accept_load(self, request_id: str) -> bool:
        load = self._loads[request_id]
        # vLLM expects no load to end before the output of the step that started it.
        if load.failure is not None or not load.progress_by_rank:
            return False
        byte_count = self._collector.try_accept_load(load.report_id)
        if byte_count is not None:
            self._instance.staging.free_pages(self._loads.pop(request_id).pages)
            self._record_success(load, byte_count)
        return byte_count is not None

    def _finish_load(self, load: Load) -> None:
        self._instance.staging.free_pages(load.pages)
        self._collector.remove_load(load.report_id)
        self._agent.finish_load(load.decode.agent_id, load.failure)
        if load.failure is not None:
            self._discard_loaded_pages(load.decode)
        else:
            byte_count = sum(progress.total_bytes for progress in load.progress_by_rank.values())
            self._record_success(load, byte_count)

    def _record_success(self, load: Load, byte_count: int) -> None:
        load.decode.state = State.LOADED
        self._telemetry.add_sample("loaded_bytes", value=byte_count)
        self._telemetry.add_sample("load_seconds", value=time.monotonic() - load.start_time)

    def _record_first_token(self, decode: Decode) -> None:
        if not decode.has_first_token and decode.request.num_output_tokens > 0:
            decode.has_first_token = True
            # As in vLLM's PrefillStats.finalize.
            stored_token_count = min(
                self._instance.cache_manager.estimate_cached_tokens(decode.request),
                decode.request.num_prompt_tokens,
            )
            self._agent.record_first_token(decode.agent_id, stored_token_count)
            if decode.request.kv_transfer_params:
                self._telemetry.add_sample("requests", decode.get_path())

    def _report_free_memory(self) -> None:
        """vLLM allocates pages as a response grows, so the ones it will need are not free."""
        manager = self._instance.cache_manager
        page_count = self._reported_block_count = manager.block_pool.get_num_free_blocks()
        for request_id, decode in self._order.entries.items():
            if decode.is_allocated:
                groups = manager.coordinator.get_blocks(request_id)
                for reserved_count, blocks in zip(decode.reserved_page_counts, groups, strict=True):
                    page_count -= max(reserved_count - len(blocks), 0)
        memory = self._convert_to_memory(
            max(page_count, 0), self._instance.staging.count_free_pages()
        )
        self._agent.set_free_memory(memory, self._allocated_ids)
        self._allocated_ids.clear()

    def _convert_to_memory(self, cache_page_count: int, staging_page_count: int) -> _native.Memory:
        instance = self._instance
        return _native.Memory(
            cache_page_count * instance.page_tokens, staging_page_count * instance.page_bytes
        )
