"""Assembles the connector's objects in one worker process. It needs PyTorch, but not vLLM."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from kvhandoff import Loader, Source
from kvhandoff.vllm._decode_worker import DecodeWorker
from kvhandoff.vllm._messages import Step, WorkerInfo
from kvhandoff.vllm._options import Options
from kvhandoff.vllm._pages import DeviceWait, Pages
from kvhandoff.vllm._prefill_worker import PrefillWorker
from kvhandoff.vllm._telemetry import Telemetry


def prepare_copy_thread(pages: Pages) -> None:
    pages.prepare_thread()
    # On CPUs, OpenMP pins the model's thread to one core, which this thread has inherited.
    if os.environ.keys() & {"GOMP_CPU_AFFINITY", "KMP_AFFINITY", "OMP_PLACES"}:
        os.sched_setaffinity(0, os.sched_getaffinity(os.getppid()))


class Worker:
    def __init__(
        self,
        options: Options,
        pages: Pages,
        fingerprint: str,
        *,
        rank: int,
        rank_count: int,
        is_producer: bool,
        is_consumer: bool,
    ) -> None:
        self.prefill: PrefillWorker | None = None
        self.decode: DecodeWorker | None = None
        self._pages = pages
        self._loader: Loader | None = None
        self._resources = contextlib.ExitStack()
        node = options.name if rank == 0 and not is_producer else f"{options.name}/rank/{rank}"
        self.telemetry = Telemetry(node, options.event_file)
        self._resources.callback(self.telemetry.close)
        self._executor = executor = ThreadPoolExecutor(
            1, "kvhandoff-copy", prepare_copy_thread, (pages,)
        )
        if is_consumer:
            advertisement = None
            if rank == 0 and options.trackers and options.api_address:
                advertisement = options.name, options.api_address
            self._loader = Loader(
                trackers=options.trackers,
                secret=options.read_secret(),
                transport=options.transport,
                fingerprint=fingerprint,
                advertisement=advertisement,
                on_event=self.telemetry.handle_event,
            )
            self._resources.enter_context(self._loader)
            self.decode = DecodeWorker(self._loader, rank, pages, executor, self.telemetry)
        # A decode instance uses only the stall detection of its source, which joins no pod.
        source_arguments = (
            options.get_source_arguments(rank, rank_count)
            if is_producer
            else {"pod": options.name, "progress_timeout": options.progress_timeout}
        )
        self._source = Source(
            **source_arguments, fingerprint=fingerprint, on_event=self._handle_source_event
        )
        self._resources.enter_context(self._source)
        self._resources.callback(self._source.start_drain)
        self._resources.callback(executor.shutdown, wait=False, cancel_futures=True)
        if is_producer:
            self.prefill = PrefillWorker(self._source, rank, pages, executor, self.telemetry)
        self.info = WorkerInfo(
            fingerprint,
            self._source.endpoint,
            pages.host_cache.block_bytes,
            pages.host_cache.page_bytes,
            pages.staging_page_count,
        )

    def start_step(self, step: Step) -> None:
        """Call it before the forward pass, so that the step's loads overlap with that pass."""
        self._source.report_progress()
        # It stays set between steps, so that an engine core that hangs counts as a stall too.
        self._source.set_pending_work(step.has_pending_work)
        if self.prefill and step.prefill:
            self.prefill.start_step(step.prefill)
        if self.decode and step.decode:
            self.decode.start_step(step.decode)

    def finish_layer(self) -> None:
        """Reports progress when the device has computed the layer, not when it was queued."""
        if self._pages.staging_page_count is None:
            self._source.report_progress()
        else:
            self._executor.submit(self._report_device_progress, self._pages.record_device_work())

    def finish_step(self) -> None:
        self.finish_layer()
        if self.prefill:
            self.prefill.finish_step()
        if self.decode:
            self.decode.finish_step()

    def close(self) -> None:
        self._resources.close()

    def _report_device_progress(self, wait_for_device: DeviceWait) -> None:
        wait_for_device()
        self._source.report_progress()

    def _handle_source_event(self, event: dict[str, Any]) -> None:
        self.telemetry.handle_event(event)
        if self._loader and event["event"] in ("engine_stall", "engine_stall_end"):
            self._loader.set_advertised(event["event"] == "engine_stall_end")
