"""Loads state in each worker process: a handoff, or on a prefill instance a history."""

import functools
import threading
from concurrent.futures import Future, ThreadPoolExecutor

from kvhandoff import _native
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
from kvhandoff.vllm._nodes import NodeContext, Nodes
from kvhandoff.vllm._options import DUMMY_STEP_TIMEOUT_FACTOR
from kvhandoff.vllm._pages import BlockRange, LayerCopy, Pages, list_runs, prepare_copy_thread

# From each prefill rank, each with a thread. A cache in host memory uses one connection and no
# further thread, because there the model needs the cores.
STAGED_CONNECTION_COUNT = 4


class DecodeWorker:
    def __init__(
        self, nodes: Nodes, pages: Pages, cache: _native.RankCache, is_on_one_host: bool
    ) -> None:
        copies = None if pages.staging_page_count is None else _native.CopyQueue()
        relay_hosts = nodes.options.get_internal_hosts(is_on_one_host)
        hold_timeout = nodes.options.progress_timeout
        if nodes.options.data_parallel_rank.step_group:
            hold_timeout *= DUMMY_STEP_TIMEOUT_FACTOR

        def create_receiver(context: NodeContext) -> _native.PagedReceiver:
            watcher = context.create_watcher() if nodes.options.trackers else None
            thread_count = 0 if copies is None else STAGED_CONNECTION_COUNT
            runtimes = [context.create_runtime() for _ in range(thread_count)]
            options = context.create_loader_options(watcher, runtimes)
            return _native.PagedReceiver(
                context.runtime,
                options,
                (watcher, runtimes),
                cache,
                *relay_hosts,
                copies,
                hold_timeout,
            )

        self._receiver = nodes.start_node(create_receiver)
        self.relay_endpoint = self._receiver.get_relay_endpoint()
        self._cache, self._rank = cache, cache.rank_index
        self._pages = pages
        self._loads: dict[int, StartLoad] = {}
        # Device work from before a load may still write its pages for their previous request. The
        # wait for it has a thread of its own, so that it delays no copy of another load.
        self._device_waits: dict[int, Future[None]] = {}
        self._executor = ThreadPoolExecutor(1, "kvhandoff-wait", prepare_copy_thread, (pages,))
        self._copy_error: Exception | None = None
        if copies is not None:
            nodes.resources.callback(self._executor.shutdown, wait=False, cancel_futures=True)
            nodes.resources.callback(copies.close)
            threading.Thread(
                target=self._run_copies, args=[copies], name="kvhandoff-receive", daemon=True
            ).start()

    def finish_layer(self) -> None:
        self._receiver.report_layer()

    def start_step(self, commands: list[LoadCommand]) -> None:
        self._receiver.report_progress()
        for command in commands:
            match command:
                case SetCollector(address):
                    self._receiver.set_collector(address)
                case OpenLoad(load_id, prompt, relay_endpoints):
                    self._receiver.open_load(load_id, prompt, relay_endpoints)
                case StartLoad(load_id, _, cached_tokens, pages, recompute_time):
                    self._loads[load_id] = command
                    if self._pages.staging_page_count is not None:
                        wait = self._pages.record_device_work()
                        self._device_waits[load_id] = self._executor.submit(wait)
                    self._receiver.start_load(
                        load_id, cached_tokens, pages.host_indices, recompute_time
                    )
                case ReportLoad(load_id, collector_address, report_id):
                    self._receiver.report_load(load_id, collector_address, report_id)
                case CancelLoad(load_id, reason):
                    self._receiver.cancel_load(load_id, reason)

    def poll_loads(self) -> list[LoadReport]:
        """Reports each load as done once, when nothing accesses its pages any more."""
        if self._copy_error is not None:
            raise self._copy_error
        reports = []
        for status in self._receiver.poll_loads() if self._loads else ():
            load = self._loads[status.request_id]
            reports.append(
                LoadReport(
                    load.request_id, self._rank, status.progress, status.failure, status.is_done
                )
            )
            if status.is_done:
                del self._loads[status.request_id]
                self._device_waits.pop(status.request_id, None)
        return reports

    def _run_copies(self, copies: _native.CopyQueue) -> None:
        try:
            prepare_copy_thread(self._pages)
            for load_id, parts in iter(copies.pop, None):
                copy = functools.partial(self._copy_layers, load_id, parts)
                self._device_waits[load_id].add_done_callback(copy)
        except Exception as error:
            self._copy_error = error

    def _copy_layers(
        self,
        load_id: int,
        parts: list[tuple[int, int, list[BlockRange]]],
        device_wait: Future[None],
    ) -> None:
        try:
            device_wait.result()
            pages, copies = self._loads[load_id].pages, []
            for begin, end, ranges in parts:
                part = PageMapping(pages.cache_indices[begin:end], pages.host_indices[begin:end])
                copies.append(LayerCopy(list_runs(self._cache, part), ranges))
            self._pages.copy_to_device(copies)
            self._receiver.finish_copy(load_id)
        except Exception as error:
            self._copy_error = error
