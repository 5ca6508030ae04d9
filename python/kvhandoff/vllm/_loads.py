"""The engine core's account of the workers' loads, for handoffs and histories."""

import functools
import math
import operator
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Generic

from vllm.v1.core.kv_cache_manager import KVCacheBlocks

from kvhandoff import _native
from kvhandoff._native import FallbackReason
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
from kvhandoff.vllm._scheduler import EntryT, Instance


@dataclass(frozen=True)
class OpenedLoad:
    """The workers hold its offers, and vLLM has yet to allocate its blocks."""

    load_id: int
    tokens: range
    content_digest: bytes
    recompute_time: float | None


@dataclass
class StartedLoad(Generic[EntryT]):
    """It outlives an aborted request, until every rank has ended it."""

    entry: EntryT
    opened: OpenedLoad
    pages: PageMapping
    report_id: int = 0
    start_time: float = field(default_factory=time.monotonic)
    progress_by_rank: dict[int, _native.LoadProgress] = field(default_factory=dict)
    failure: FallbackReason | None = None


class LoadTable(Generic[EntryT]):
    """The loads of one agent. A request has one at a time."""

    def __init__(
        self,
        instance: Instance,
        agent: _native.Agent,
        on_end: Callable[[EntryT, bool], None],
        collector: _native.LoadCollector | None = None,
    ) -> None:
        """`on_end` gets the entry of a started load, and whether vLLM will use the loaded pages.
        With `collector`, the ranks report to `agent` between the steps too."""
        self._instance = instance
        self._agent = agent
        self._on_end = on_end
        self._collector = collector
        self._opened_loads: dict[EntryT, OpenedLoad] = {}
        # By vLLM's request id.
        self._started_loads: dict[str, StartedLoad[EntryT]] = {}
        # The requests whose loads were accepted before their end arrived with a step's output.
        self._accepted_ids: set[str] = set()
        self._next_commands: list[LoadCommand] = []
        if collector:
            self._next_commands.append(SetCollector(collector.get_address()))

    def open_load(self, entry: EntryT, command: _native.Command) -> None:
        instance = self._instance
        tokens = instance.get_transferred_tokens(entry.request, command.handoff)
        digest = instance.identifier.compute_digest(entry.request)
        load = OpenedLoad(next(instance.load_ids), tokens, digest, command.recompute_time)
        self._opened_loads[entry] = load
        prompt = _native.PagedPrompt(command.handoff, tokens.stop, digest, tokens.start)
        self._next_commands.append(OpenLoad(load.load_id, prompt, instance.relay_endpoints))

    def is_cached(self, entry: EntryT, cached_token_count: int) -> bool:
        """Whether that prefix hit has all tokens of the opened load."""
        return cached_token_count >= self._opened_loads[entry].tokens.stop

    def count_loadable_tokens(self, entry: EntryT, cached_token_count: int) -> int | None:
        """Returns 0 if the opened load is impossible or unnecessary after that prefix hit, and None
        while the staging memory or vLLM's limit on loads has no room for it."""
        tokens, staging = self._opened_loads[entry].tokens, self._instance.staging
        page_count = self._instance.layout.count_pages(tokens.stop, cached_token_count)
        if cached_token_count not in tokens or page_count > staging.capacity:
            return 0
        has_room = staging.can_allocate(page_count) and self._instance.scheduler.can_start_load()
        return tokens.stop - cached_token_count if has_room else None

    def start_load(self, entry: EntryT, blocks: KVCacheBlocks, token_count: int) -> None:
        """Loads the last `token_count` tokens of the opened load."""
        instance, opened = self._instance, self._opened_loads.pop(entry)
        # The pages of the prefix hit are shared with other requests, and are never written.
        end = opened.tokens.stop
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
        request_id = entry.request.request_id
        load = StartedLoad(entry, opened, instance.staging.map_pages(block_ids))
        self._started_loads[request_id] = load
        self._next_commands.append(
            StartLoad(
                opened.load_id, request_id, cached_token_count, load.pages, opened.recompute_time
            )
        )
        if self._collector:
            load.report_id = self._collector.add_load(entry.agent_id)
            address = self._collector.get_address()
            self._next_commands.append(ReportLoad(opened.load_id, address, load.report_id))

    def cancel_load(self, entry: EntryT, reason: FallbackReason = FallbackReason.CANCELLED) -> None:
        """A load that has not started ends at once, and the caller has to answer the agent."""
        if opened := self._opened_loads.pop(entry, None):
            self._next_commands.append(CancelLoad(opened.load_id, reason))
        if (load := self._started_loads.get(entry.request.request_id)) and load.failure is None:
            load.failure = reason
            self._next_commands.append(CancelLoad(load.opened.load_id, reason))

    def discard_pages(self, entry: EntryT) -> None:
        """The ranks may complete a load before its cancellation reaches them. vLLM has not used
        their result yet, and no block of an abandoned attempt may be used."""
        entry.needs_requeue = True
        self._instance.scheduler.discard_load(entry.request)

    def requeue_request(self, entry: EntryT) -> bool:
        """Call it when vLLM asks for the request's tokens. If it returns True, answer None."""
        if entry.is_allocated:
            self._instance.scheduler.release_reservation(entry.request)
        # If it did not fit, the loads behind it could never run and free their blocks. vLLM moves
        # a skipped request without blocks to the head of its ordinary queue.
        needs_requeue, entry.needs_requeue = entry.needs_requeue, False
        return needs_requeue

    def take_commands(self) -> list[LoadCommand]:
        commands, self._next_commands = self._next_commands, []
        return commands

    def record_reports(self, reports: list[LoadReport]) -> list[EntryT]:
        """Returns the entries that have received bytes. It ignores another agent's loads."""
        advanced_entries = []
        for report in reports:
            load = self._started_loads.get(report.request_id)
            if load is None:
                continue
            previous = load.progress_by_rank.get(report.rank)
            if report.progress.received_bytes > (previous.received_bytes if previous else 0):
                advanced_entries.append(load.entry)
            load.progress_by_rank[report.rank] = report.progress
            if report.failure is not None:
                self.cancel_load(load.entry, report.failure)  # On the other ranks.
        return advanced_entries

    def finish_step(self, ended_request_ids: set[str]) -> set[str]:
        """Returns the requests whose loads vLLM is to end now. Each load is in one result."""
        for load in self._started_loads.values():
            # The weights or the adapter can be replaced while a request waits or loads.
            digest = self._instance.identifier.compute_digest(load.entry.request)
            if digest != load.opened.content_digest:
                self.cancel_load(load.entry)
        for request_id in self._started_loads.keys() & ended_request_ids:
            self._finish_load(self._started_loads[request_id])
        repeated_ids = self._accepted_ids & ended_request_ids
        accepted_ids = set(filter(self._try_accept_load, list(self._started_loads)))
        self._accepted_ids = (self._accepted_ids - repeated_ids) | accepted_ids
        for load in self._started_loads.values():
            if load.progress_by_rank:
                progress = functools.reduce(operator.add, load.progress_by_rank.values())
                self._agent.report_load(load.entry.agent_id, progress)
        return (ended_request_ids - repeated_ids) | accepted_ids

    def _try_accept_load(self, request_id: str) -> bool:
        load = self._started_loads[request_id]
        # vLLM expects no load to end before the output of the step that started it.
        if not self._collector or load.failure is not None or not load.progress_by_rank:
            return False
        byte_count = self._collector.try_accept_load(load.report_id)
        if byte_count is not None:
            self._end_load(load, byte_count)
        return byte_count is not None

    def _finish_load(self, load: StartedLoad[EntryT]) -> None:
        if self._collector:
            self._collector.remove_load(load.report_id)
        is_usable = self._agent.finish_load(load.entry.agent_id, load.failure)
        byte_count = sum(progress.total_bytes for progress in load.progress_by_rank.values())
        self._end_load(load, byte_count if is_usable and load.failure is None else None)

    def _end_load(self, load: StartedLoad[EntryT], byte_count: int | None) -> None:
        """`byte_count` is None if the pages must not be used."""
        del self._started_loads[load.entry.request.request_id]
        self._instance.staging.free_pages(load.pages)
        if byte_count is None:
            self.discard_pages(load.entry)
        else:
            telemetry = self._instance.nodes.telemetry
            telemetry.add_sample("loaded_bytes", value=byte_count)
            telemetry.add_sample("load_seconds", value=time.monotonic() - load.start_time)
        self._on_end(load.entry, byte_count is not None)
