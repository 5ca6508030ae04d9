"""Assembles the connector's objects in one worker process. It needs PyTorch, but not vLLM."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

from kvhandoff import Loader, Source
from kvhandoff.vllm._decode_worker import DecodeWorker
from kvhandoff.vllm._messages import WorkerInfo
from kvhandoff.vllm._options import Options
from kvhandoff.vllm._pages import Pages
from kvhandoff.vllm._prefill_worker import PrefillWorker
from kvhandoff.vllm._telemetry import Telemetry


def get_transfer_cores() -> set[int]:
    """On CPUs, OpenMP pins the model's thread to one core, which new threads would inherit."""
    is_pinned = any(
        name in os.environ for name in ("KMP_AFFINITY", "OMP_PLACES", "GOMP_CPU_AFFINITY")
    )
    return os.sched_getaffinity(os.getppid() if is_pinned else 0)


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
        self._resources = contextlib.ExitStack()
        node = options.name if rank == 0 and not is_producer else f"{options.name}/rank/{rank}"
        self.telemetry = Telemetry(node, options.event_file)
        self._resources.callback(self.telemetry.close)
        executor = ThreadPoolExecutor(
            1, "kvhandoff-copy", os.sched_setaffinity, (0, get_transfer_cores())
        )
        endpoint = None
        if is_producer:
            source = Source(
                **options.get_source_arguments(rank, rank_count),
                fingerprint=fingerprint,
                on_event=self.telemetry.handle_event,
            )
            self._resources.enter_context(source)
            self._resources.callback(source.start_drain)
            self.prefill = PrefillWorker(source, rank, pages, executor, self.telemetry)
            endpoint = source.endpoint
        if is_consumer:
            advertisement = None
            if rank == 0 and options.trackers and options.api_address:
                advertisement = options.name, options.api_address
            loader = Loader(
                trackers=options.trackers,
                secret=options.read_secret(),
                transport=options.transport,
                fingerprint=fingerprint,
                advertisement=advertisement,
                on_event=self.telemetry.handle_event,
            )
            self._resources.enter_context(loader)
            self.decode = DecodeWorker(loader, rank, pages, executor, self.telemetry)
        self._resources.callback(executor.shutdown, wait=False, cancel_futures=True)
        self.info = WorkerInfo(
            fingerprint,
            endpoint,
            pages.host_cache.block_bytes,
            pages.host_cache.page_bytes,
            pages.staging_page_count,
        )

    def close(self) -> None:
        self._resources.close()
