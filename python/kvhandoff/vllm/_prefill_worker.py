"""Sends state from each worker process: a prefill instance's handoffs, and histories."""

import collections
import logging
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

from kvhandoff import _native
from kvhandoff._node import set_options
from kvhandoff.vllm._layer_schedule import LayerBatch, LayerPosition, LayerSchedule
from kvhandoff.vllm._messages import PartId, PrefillStep, Publication
from kvhandoff.vllm._nodes import NodeContext, Nodes
from kvhandoff.vllm._options import DUMMY_STEP_TIMEOUT_FACTOR
from kvhandoff.vllm._pages import DeviceWait, LayerCopy, Pages, list_runs, prepare_copy_thread

logger = logging.getLogger("vllm.kvhandoff")

# A gateway's load can precede its offers by the steps that the workers have queued.
OFFER_TIMEOUT = 60.0
# A cache in host memory uses no further threads, because there the model needs the cores.
STAGED_SEND_THREAD_COUNT = 4
STAGED_CHECKSUM_THREAD_COUNT = 4
# Parts share a wait for their copies up to this size, so that sending overlaps the later copies.
MAX_COPY_BYTES = 8 << 20
# A load that has its first byte stalls unless the next follows within 1.7 s. So a step publishes
# layers only when it is expected to end within this many seconds.
MAX_PUBLICATION_LEAD = 0.75


class PartBatch(NamedTuple):
    publication: Publication
    layers: LayerBatch
    # Of its group.
    layer_count: int
    step_start_time: float

    def is_due(self) -> bool:
        """Call it when the device has computed the layers. A later batch includes a skipped one."""
        remaining_ratio = self.layer_count / self.layers.end_layer - 1
        return (time.monotonic() - self.step_start_time) * remaining_ratio <= MAX_PUBLICATION_LEAD


class PrefillWorker:
    def __init__(
        self, nodes: Nodes, pages: Pages, cache: _native.RankCache, layer_counts: list[int]
    ) -> None:
        """`layer_counts` has that of each group."""
        is_staged = pages.staging_page_count is not None

        def create_sender(context: NodeContext) -> _native.PagedSender:
            options = context.create_source_options(cache.rank_index, cache.layout.rank_count)
            set_options(options, offer_timeout=OFFER_TIMEOUT)
            thread_count = STAGED_CHECKSUM_THREAD_COUNT if is_staged else 0
            return _native.PagedSender(context.runtime, options, cache, thread_count)

        self._sender = nodes.start_node(create_sender, STAGED_SEND_THREAD_COUNT if is_staged else 0)
        self.endpoint = self._sender.get_source().get_endpoint()
        self._pages, self._cache = pages, cache
        self._telemetry = nodes.telemetry
        self._layer_counts = layer_counts
        # The step's parts, each with its group.
        self._publications: list[tuple[Publication, int]] = []
        self._schedule = LayerSchedule(layer_counts)
        self._step_start_time = 0.0
        self._publishes_layers = True
        self._progress_timeout = nodes.options.progress_timeout
        self._runs_dummy_steps = self._is_paused = False
        # Device waits and copies run in order on one thread, beside the next layers and steps.
        self._executor = ThreadPoolExecutor(1, "kvhandoff-send", prepare_copy_thread, (pages,))
        self._tasks: collections.deque[Future[None]] = collections.deque()
        nodes.resources.callback(self._stop)

    def set_pending_work(self, has_pending_work: bool) -> None:
        # It stays set between steps, so that an engine core that hangs counts as a stall too.
        self._sender.get_source().set_pending_work(has_pending_work)

    def start_step(self, step: PrefillStep) -> None:
        self._step_start_time = time.monotonic()
        self.set_pending_work(step.has_pending_work)
        if step.precedes_dummy_step != self._runs_dummy_steps:
            self._runs_dummy_steps = step.precedes_dummy_step
            factor = DUMMY_STEP_TIMEOUT_FACTOR if step.precedes_dummy_step else 1
            wait = self._pages.record_device_work()
            self._tasks.append(self._executor.submit(self._scale_progress_timeout, factor, wait))
        for offer in step.offers:
            self._sender.create_offers(*offer)
        for offer_id in step.cancelled_ids:
            self._sender.cancel_offers(offer_id)
        for attempt_id in step.started_attempts:
            self._telemetry.record_event("prefill_start", attempt_id)
        self._is_paused = step.is_paused
        self._start_publications(step.cached_publications)
        self._finish_publications()
        self._start_publications(step.publications)

    def finish_layer(self) -> None:
        """Reports progress when the device has computed the layer, not when it was queued."""
        if self._pages.staging_page_count is None:
            self._sender.get_source().report_progress()
        else:
            wait = self._pages.record_device_work()
            self._tasks.append(self._executor.submit(self._report_device_progress, wait))

    def publish_layer(self, position: LayerPosition) -> None:
        """The work that makes the layer final is queued on the device."""
        if not self._publications or not self._publishes_layers:
            return
        if self._schedule.is_reported(position):
            logger.warning("A layer ran twice in a step, so state is now sent after each step")
            self._publishes_layers = False
            if self._schedule.has_published_layers():
                for publication, _ in self._publications:
                    self._sender.cancel_part(publication.part_id)
        else:
            self._queue_batches(self._schedule.finish_layer(position))

    def finish_step(self) -> None:
        while self._tasks and self._tasks[0].done():
            self._tasks.popleft().result()  # Raises a device error on the engine's thread.
        # Empty steps repeat every millisecond, also while the device hangs.
        if not self._tasks and not self._is_paused:
            self.finish_layer()
        self._finish_publications()

    def take_released_parts(self) -> list[PartId]:
        return self._sender.take_released_parts()

    def _start_publications(self, publications: list[Publication]) -> None:
        byte_counts = collections.Counter[int]()
        for publication in publications:
            group_index = self._sender.start_part(publication.part_id)
            self._publications.append((publication, group_index))
            page_count = len(publication.pages.host_indices)
            byte_counts[group_index] += page_count * self._pages.host_cache.page_bytes
        if publications:
            self._schedule = LayerSchedule(self._layer_counts, byte_counts)

    def _finish_publications(self) -> None:
        if self._publications:
            self._queue_batches(self._schedule.finish_step())
            self._publications = []

    def _queue_batches(self, group_batches: dict[int, LayerBatch]) -> None:
        if not group_batches:
            return
        batches = [
            PartBatch(
                publication,
                group_batches[group_index],
                self._layer_counts[group_index],
                self._step_start_time,
            )
            for publication, group_index in self._publications
            if group_index in group_batches
        ]
        wait = self._pages.record_device_work()
        self._tasks.append(self._executor.submit(self._publish_batches, batches, wait))

    def _report_device_progress(self, wait_for_device: DeviceWait) -> None:
        wait_for_device()
        self._sender.get_source().report_progress()

    def _scale_progress_timeout(self, factor: int, wait_for_device: DeviceWait) -> None:
        # While this task is queued, `finish_step` reports no progress, and no step may follow.
        self._report_device_progress(wait_for_device)
        self._sender.get_source().set_progress_timeout(factor * self._progress_timeout)

    def _publish_batches(self, batches: list[PartBatch], wait_for_device: DeviceWait) -> None:
        self._report_device_progress(wait_for_device)
        for publication, layers, *_ in batches:
            if publication.ended_attempt and layers.end_layer == _native.ALL_LAYERS:
                self._telemetry.record_event("prefill_end", publication.ended_attempt)
        while batches:
            copied_count = self._copy_batches(batches)
            for batch in filter(PartBatch.is_due, batches[:copied_count]):
                part_id, pages = batch.publication.part_id, batch.publication.pages
                self._sender.publish_layers(part_id, pages.host_indices, batch.layers.end_layer)
            batches = batches[copied_count:]

    def _copy_batches(self, batches: list[PartBatch]) -> int:
        """Copies the first ones of `batches` to the host, and returns their number."""
        if self._pages.staging_page_count is None:
            return len(batches)
        copies, byte_count = [], 0
        for publication, layers, *_ in batches:
            ranges = self._sender.list_ranges(publication.part_id, *layers)
            copies.append(LayerCopy(list_runs(self._cache, publication.pages), ranges))
            if (byte_count := byte_count + copies[-1].count_bytes()) >= MAX_COPY_BYTES:
                break
        if byte_count:
            self._pages.copy_to_host(copies)
        return len(copies)

    def _stop(self) -> None:
        self._sender.get_source().start_drain()
        self._executor.shutdown(wait=False, cancel_futures=True)
