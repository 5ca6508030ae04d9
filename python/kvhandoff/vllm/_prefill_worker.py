"""The prefill instance's side of the connector, in each worker process."""

import collections
from concurrent.futures import Future, ThreadPoolExecutor

from kvhandoff import _native
from kvhandoff._node import set_options
from kvhandoff.vllm._messages import PartId, PrefillStep, Publication
from kvhandoff.vllm._nodes import NodeContext, Nodes
from kvhandoff.vllm._options import DUMMY_STEP_TIMEOUT_FACTOR
from kvhandoff.vllm._pages import DeviceWait, Pages, prepare_copy_thread

# A gateway's load can precede its offers by the steps that the workers have queued.
OFFER_TIMEOUT = 60.0


class PrefillWorker:
    def __init__(self, nodes: Nodes, pages: Pages, cache: _native.RankCache) -> None:
        def create_sender(context: NodeContext) -> _native.PagedSender:
            options = context.create_source_options(cache.rank_index, cache.layout.rank_count)
            set_options(options, offer_timeout=OFFER_TIMEOUT)
            return _native.PagedSender(context.runtime, options, cache)

        self._sender = nodes.start_node(create_sender)
        self.endpoint = self._sender.get_source().get_endpoint()
        self._pages = pages
        self._telemetry = nodes.telemetry
        self._publications: list[Publication] = []
        self._progress_timeout = nodes.options.progress_timeout
        self._runs_dummy_steps = self._is_paused = False
        # Device waits, copies and checksums run in order on one thread, beside the next step.
        self._executor = ThreadPoolExecutor(1, "kvhandoff-send", prepare_copy_thread, (pages,))
        self._tasks: collections.deque[Future[None]] = collections.deque()
        nodes.resources.callback(self._stop)

    def prepare_step(self, step: PrefillStep) -> None:
        # It stays set between steps, so that an engine core that hangs counts as a stall too.
        self._sender.get_source().set_pending_work(step.has_pending_work)

    def start_step(self, step: PrefillStep) -> None:
        self.prepare_step(step)
        if step.precedes_dummy_step != self._runs_dummy_steps:
            self._runs_dummy_steps = step.precedes_dummy_step
            factor = DUMMY_STEP_TIMEOUT_FACTOR if step.precedes_dummy_step else 1
            wait = self._pages.record_device_work()
            self._tasks.append(self._executor.submit(self._scale_progress_timeout, factor, wait))
        for offer in step.offers:
            self._sender.create_offers(*offer)
        for agent_id in step.cancelled_ids:
            self._sender.cancel_offers(agent_id)
        for attempt_id in step.started_attempts:
            self._telemetry.record_event("prefill_start", attempt_id)
        self._queue_publications(step.cached_publications)
        self._publications, self._is_paused = step.publications, step.is_paused

    def finish_layer(self) -> None:
        """Reports progress when the device has computed the layer, not when it was queued."""
        if self._pages.staging_page_count is None:
            self._sender.get_source().report_progress()
        else:
            wait = self._pages.record_device_work()
            self._tasks.append(self._executor.submit(self._report_device_progress, wait))

    def finish_step(self) -> None:
        while self._tasks and self._tasks[0].done():
            self._tasks.popleft().result()  # Raises a device error on the engine's thread.
        # Empty steps repeat every millisecond, also while the device hangs.
        if not self._tasks and not self._is_paused:
            self.finish_layer()
        self._queue_publications(self._publications)
        self._publications = []

    def take_released_parts(self) -> list[PartId]:
        return self._sender.take_released_parts()

    def _queue_publications(self, publications: list[Publication]) -> None:
        for publication in publications:
            self._sender.start_part(publication.part_id)
            wait = self._pages.record_device_work()
            self._tasks.append(self._executor.submit(self._publish_part, publication, wait))

    def _report_device_progress(self, wait_for_device: DeviceWait) -> None:
        wait_for_device()
        self._sender.get_source().report_progress()

    def _scale_progress_timeout(self, factor: int, wait_for_device: DeviceWait) -> None:
        # While this task is queued, `finish_step` reports no progress, and no step may follow.
        self._report_device_progress(wait_for_device)
        self._sender.get_source().set_progress_timeout(factor * self._progress_timeout)

    def _publish_part(self, publication: Publication, wait_for_device: DeviceWait) -> None:
        self._report_device_progress(wait_for_device)
        if publication.ended_attempt:
            self._telemetry.record_event("prefill_end", publication.ended_attempt)
        if not self._sender.is_cancelled(publication.part_id):
            self._pages.copy_to_host(publication.pages)
        self._sender.publish_part(publication.part_id, publication.pages.host_indices)

    def _stop(self) -> None:
        self._sender.get_source().start_drain()
        self._executor.shutdown(wait=False, cancel_futures=True)
