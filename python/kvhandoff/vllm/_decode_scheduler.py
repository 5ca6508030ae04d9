"""Joins vLLM's scheduler to the decode agent, in the engine core process."""

import collections
import enum
import math
import time
import weakref
from dataclasses import dataclass
from typing import Any

from vllm.v1.core.kv_cache_manager import KVCacheBlocks
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request, RequestStatus

from kvhandoff import _native
from kvhandoff._native import CommandKind
from kvhandoff._node import set_options
from kvhandoff.vllm._cache_usage import correct_cache_usage
from kvhandoff.vllm._extra_work import list_remaining_work
from kvhandoff.vllm._history_offers import HISTORY_OFFER_COMMANDS, HistoryOffers
from kvhandoff.vllm._limits import count_stream_slots
from kvhandoff.vllm._loads import LoadTable
from kvhandoff.vllm._messages import LoadCommand, LoadReport
from kvhandoff.vllm._nodes import NodeContext
from kvhandoff.vllm._offers import OfferTable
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
    has_first_token: bool = False

    def needs_prefill(self) -> bool:
        return self.state == State.LOCAL and not self.has_first_token

    def waits_for_blocks(self) -> bool:
        is_queued = self.request.status in (RequestStatus.WAITING, RequestStatus.PREEMPTED)
        return is_queued and (self.state == State.WAITING_FOR_BLOCKS or self.needs_prefill())

    def get_path(self) -> str:
        return "transfer" if self.state == State.LOADED else "local_prefill"


class DecodeScheduler:
    def __init__(
        self, instance: Instance, offers: OfferTable, endpoints: list[_native.SourceEndpoint]
    ) -> None:
        """`endpoints` are those of the workers' senders, if they have any."""
        self._instance = instance
        self._telemetry = instance.nodes.telemetry
        collector = instance.nodes.start_node(
            lambda context: self._create_agent_and_collector(context, endpoints)
        )
        instance.identifier.watch_adapter_names(self._agent.set_adapters)
        self._order = PrefillOrder[Decode](self._agent, instance.scheduler)
        self._loads = LoadTable[Decode](instance, self._agent, self._handle_load_end, collector)
        self._history_offers = HistoryOffers(instance, offers, self._agent)
        # With n > 1, each sample is a request with the same dispatch, which the first one loads.
        # The others wait for it, and then hit the prefix cache.
        self._owners_by_dispatch: dict[str, Decode] = {}
        self._output_lengths = collections.deque(
            [INITIAL_OUTPUT_TOKENS] * OUTPUT_SAMPLE_COUNT, OUTPUT_SAMPLE_COUNT
        )
        # For each step whose output is still to come, the requests that it computes.
        self._steps_in_flight: collections.deque[list[Decode]] = collections.deque()
        self._defers_preempted_streams = False
        self._allocated_ids: list[int] = []
        self._reported_block_count = 0
        # The seconds for which each handoff has waited in an engine that makes no progress.
        self._blocked_times: dict[Decode, float] = {}
        self._last_step_time = 0.0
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

    def report_phases(self, reports: list[_native.PhaseReport]) -> None:
        self._agent.report_phases(reports)

    def start_drain(self) -> None:
        self._agent.start_drain()

    def has_unreported_blocks(self) -> bool:
        """vLLM frees some blocks after the last hook of a step, so another step has to follow."""
        free_block_count = self._instance.cache_manager.block_pool.get_num_free_blocks()
        return bool(free_block_count != self._reported_block_count)

    def add_request(self, request: Request, parameters: TransferParameters) -> None:
        """Raises ValueError, without any effect, if the dispatch is malformed."""
        instance, sampling = self._instance, request.sampling_params
        cached_blocks, cached_token_count = instance.find_prefix_hit(request)
        min_output_tokens = (
            request.max_tokens if sampling.ignore_eos else max(sampling.min_tokens, 1)
        )
        replayed_count = instance.replays.count_tokens(request)
        typical_length = (
            OUTPUT_RESERVATION_FACTOR * sum(self._output_lengths) // OUTPUT_SAMPLE_COUNT
        )
        typical_length += replayed_count
        output_tokens = min(request.max_tokens, max(min_output_tokens, typical_length))
        page_counts = self._count_peak_pages(request.num_prompt_tokens + output_tokens)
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
            min_output_tokens=max(min_output_tokens - replayed_count, 1),
            adapter=request.lora_request and request.lora_request.lora_name,
            extra_work=list_remaining_work(request, cached_token_count),
            replayed_tokens=replayed_count,
            required_memory=self._convert_to_memory(
                max(page_count - shared_page_count, 0), loaded_page_count if can_stage else 0
            ),
        )
        if parameters.is_from_gateway():
            sibling_page_count = self._count_sibling_pages(request, parameters, output_tokens)
            set_options(
                arrival,
                generation_report=instance.describe_generation(request),
                sibling_count=parameters.count_siblings(),
                sibling_cache_tokens=sibling_page_count * instance.page_tokens,
            )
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

    def is_waiting(self, request: Request) -> bool:
        """Whether `count_loadable_tokens` returns None for any prefix hit."""
        decode = self._order.entries.get(request.request_id)
        if decode is None:
            return False
        if decode.has_first_token and self._defers_preempted_streams:
            return True
        if decode.state == State.WAITING_FOR_BLOCKS:
            return False
        owner = self._owners_by_dispatch.get(decode.dispatch, decode)
        is_decided = {decode.state, owner.state} <= {State.LOADED, State.LOCAL}
        return not is_decided or self._order.is_deferred(decode)

    def count_loadable_tokens(self, request: Request, cached_token_count: int) -> int | None:
        """Returns None while the request has to wait."""
        decode = self._order.entries.get(request.request_id)
        if decode is None:
            return 0
        if self._loads.requeue_request(decode) or self.is_waiting(request):
            return None
        if decode.state == State.WAITING_FOR_BLOCKS:
            return self._loads.count_loadable_tokens(decode, cached_token_count)
        return 0

    def handle_allocation(self, request: Request, blocks: KVCacheBlocks, token_count: int) -> None:
        """Loads the last `token_count` tokens of the prompt. vLLM may pass 0 in any state."""
        decode = self._order.entries.get(request.request_id)
        if decode is None:
            return
        if not decode.is_allocated:
            decode.is_allocated = True
            self._allocated_ids.append(decode.agent_id)
        if token_count > 0:
            decode.state = State.LOADING
            self._loads.start_load(decode, blocks, token_count)
        elif decode.state in (State.WAITING_FOR_COMMAND, State.WAITING_FOR_BLOCKS):
            self._decline_handoff(decode)

    def start_step(self, output: SchedulerOutput, has_remote_prompts: bool) -> list[LoadCommand]:
        """`has_remote_prompts` says whether this instance has prompts to compute for others."""
        self._end_deadlock(output, has_remote_prompts)
        decodes = self._order.list_scheduled_entries(output)
        self._steps_in_flight.append(decodes)
        # An engine that runs empty steps while a thread compiles a grammar is not stalled.
        if not decodes and any(
            is_compiling_grammar(each.request) for each in self._order.entries.values()
        ):
            self._agent.record_layer()
        prefills = [each for each in decodes if each.needs_prefill()]
        self._order.start_step(output, prefills, self._instance.replays.list_chunks(output))
        self._reserve_step_tokens(output, prefills)
        self._handle_preemptions(output)
        self._report_free_memory()
        return self._loads.take_commands()

    def finish_step(self, reports: list[LoadReport], ended_request_ids: set[str]) -> set[str]:
        """Returns the requests whose loads vLLM is to end now."""
        self._order.finish_step()
        if decodes := self._steps_in_flight.popleft():
            self._agent.record_decode_step()
        elif self._instance.scheduler.has_unfinished_requests():  # Not while it is paused.
            self._agent.record_empty_step()
        for decode in decodes:
            self._record_first_token(decode)
        for decode in self._loads.record_reports(reports):
            self._record_progress([decode.request])
        ended_request_ids = self._loads.finish_step(ended_request_ids)
        self._run_commands()
        return ended_request_ids

    def finish_request(self, request: Request) -> dict[str, Any] | None:
        """Returns the parameters of the response. vLLM keeps a running load's blocks by itself."""
        decode = self._order.remove_entry(request)
        if decode is None:
            return None
        if self._owners_by_dispatch.get(decode.dispatch) is decode:
            del self._owners_by_dispatch[decode.dispatch]
        self._loads.cancel_load(decode)
        self._record_first_token(decode)
        if is_completed := request.status in COMPLETED_STATUSES:
            self._output_lengths.append(request.num_output_tokens)
        self._agent.remove_request(decode.agent_id, is_completed)
        return {"kv_path": decode.get_path()} if request.kv_transfer_params else None

    def _create_agent_and_collector(
        self, context: NodeContext, endpoints: list[_native.SourceEndpoint]
    ) -> _native.LoadCollector:
        config, options = self._instance.config, self._instance.nodes.options
        agent = _native.DecodeAgent(
            context.runtime,
            self._instance.create_agent_options(context, port_offset=2),
            count_stream_slots(config),
            endpoints,
            self._instance.layout.to_description(),
        )
        self._agent: _native.DecodeAgent = weakref.proxy(agent)  # The collector owns it.
        return _native.LoadCollector(
            context.runtime,
            agent,
            self._instance.layout.rank_count,
            *options.get_internal_hosts(is_on_one_host(config.parallel_config)),
            options.read_secret() or b"",
        )

    def _count_peak_pages(self, token_count: int) -> list[int]:
        """A step allocates slots for the proposals that it verifies, and for the next ones."""
        config = self._instance.config
        token_count += config.num_speculative_tokens + config.num_lookahead_tokens
        return self._instance.layout.count_peak_pages(token_count)

    def _count_sibling_pages(
        self, request: Request, parameters: TransferParameters, output_token_count: int
    ) -> int:
        """Estimates what the other sequences of the dispatch of `request` will reserve."""
        if parameters.count_siblings() == 0:
            return 0
        instance = self._instance
        shares_prompts = (
            instance.cache_manager.enable_caching
            and instance.retentions == {_native.Retention.ALL}
            and not request.sampling_params.skip_reading_prefix_cache
        )

        def count_sequence_pages(prompt_token_count: int) -> int:
            token_count = prompt_token_count + output_token_count
            return sum(
                self._count_peak_pages(min(token_count, instance.config.model_config.max_model_len))
            )

        def count_further_sample_pages(prompt_token_count: int) -> int:
            shared_count = instance.round_to_page(prompt_token_count - 1) if shares_prompts else 0
            page_count = count_sequence_pages(prompt_token_count - shared_count)
            return (parameters.sample_count - 1) * page_count

        page_count = count_further_sample_pages(request.num_prompt_tokens)
        if other_count := parameters.batch_prompt_count - 1:
            other_token_count = max(parameters.batch_token_count - request.num_prompt_tokens, 1)
            mean_length = math.ceil(other_token_count / other_count)
            page_count += other_count * (
                count_sequence_pages(mean_length) + count_further_sample_pages(mean_length)
            )
        return min(page_count, instance.count_cache_pages())

    def _handle_preemptions(self, output: SchedulerOutput) -> None:
        """vLLM starts no request behind a preempted stream that does not fit, so that stream lets
        the admitted requests pass. No further one is admitted until it has resumed."""
        for request_id in self._order.entries.keys() & (output.preempted_req_ids or ()):
            decode = self._order.entries[request_id]
            # It recomputes its output too, which may have exceeded the reservation.
            page_counts = self._count_peak_pages(decode.request.num_tokens)
            decode.reserved_page_counts = list(map(max, decode.reserved_page_counts, page_counts))
        self._defers_preempted_streams = any(
            decode.is_from_gateway and decode.waits_for_blocks()
            for decode in self._owners_by_dispatch.values()
        )

    def _reserve_step_tokens(self, output: SchedulerOutput, prefills: list[Decode]) -> None:
        """vLLM looks at waiting requests only if the running ones leave some of a step's tokens.
        Otherwise no load would start, and no loaded request would run, during a local prefill."""
        waiting_count = sum(
            each.state != State.LOCAL and not each.has_first_token
            for each in self._order.entries.values()
        )
        stream_token_count = output.total_num_scheduled_tokens - sum(
            output.num_scheduled_tokens[each.request.request_id] for each in prefills
        )
        stream_count = sum(each.has_first_token for each in self._order.entries.values())
        min_token_count = stream_count * (1 + self._instance.config.num_speculative_tokens)
        token_count = max(stream_token_count, min_token_count) + waiting_count
        self._instance.scheduler.reserve_step_tokens(self, token_count if waiting_count else 0)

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
            else:
                self._loads.cancel_load(decode)

    def _decline_handoff(self, decode: Decode) -> None:
        self._loads.cancel_load(decode)
        decode.state = State.LOCAL
        self._agent.decline_handoff(decode.agent_id)

    def _run_commands(self) -> None:
        commands = self._agent.take_commands()
        for command in commands:
            decode = self._order.entries_by_agent_id.get(command.request_id)
            if command.kind in HISTORY_OFFER_COMMANDS:
                self._history_offers.run_command(command, decode)
                continue
            if decode is None:
                continue
            if decode.state == State.LOADED and command.kind != CommandKind.ABORT:
                decode.state = State.WAITING_FOR_COMMAND
                self._loads.discard_pages(decode)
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
            decode.state = State.WAITING_FOR_BLOCKS
            self._loads.open_load(decode, command)
        else:
            self._loads.cancel_load(decode, command.reason)
            if decode.state == State.WAITING_FOR_BLOCKS:
                decode.state = State.WAITING_FOR_COMMAND
                self._agent.finish_load(decode.agent_id, command.reason)

    def _handle_load_end(self, decode: Decode, is_loaded: bool) -> None:
        decode.state = State.LOADED if is_loaded else State.WAITING_FOR_COMMAND

    def _record_first_token(self, decode: Decode) -> None:
        if not decode.has_first_token and self._instance.replays.has_new_output(decode.request):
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
        if self._instance.scheduler.has_preempted_request():
            page_count = 0  # It precedes all new requests in vLLM's queue, and did not fit.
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
