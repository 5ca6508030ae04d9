"""vLLM's connector interface. vLLM creates one object in the engine core and one in each worker."""

import contextlib
import math
from dataclasses import dataclass
from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.distributed import get_tensor_model_parallel_rank
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
    KVConnectorRole,
    KVConnectorTransferResults,
)
from vllm.v1.core.kv_cache_manager import KVCacheBlocks
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.metrics.cache_hit_source import CacheHitSource
from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import Request

from kvhandoff import Source
from kvhandoff.vllm._configuration import check_configuration, create_options, get_layer_specs
from kvhandoff.vllm._decode_scheduler import DecodeScheduler
from kvhandoff.vllm._identity import compute_fingerprint
from kvhandoff.vllm._messages import Step, WorkerInfo
from kvhandoff.vllm._metrics import PrometheusMetrics, Statistics
from kvhandoff.vllm._pages import HostPages, Pages, StagedPages, view_pages
from kvhandoff.vllm._parameters import parse_parameters
from kvhandoff.vllm._prefill_scheduler import PrefillScheduler
from kvhandoff.vllm._staging_allocator import StagingAllocator
from kvhandoff.vllm._telemetry import Telemetry
from kvhandoff.vllm._worker import Worker

MIN_DEFAULT_STAGING_BYTES = 4 << 30


@dataclass
class HandshakeMetadata(KVConnectorHandshakeMetadata):
    worker: WorkerInfo


@dataclass
class StepMetadata(KVConnectorMetadata):
    step: Step


class KvHandoffConnector(KVConnectorBase_V1):
    """Hands a prompt's KV state from a prefill instance to a decode instance."""

    _cache_hit_source = CacheHitSource.P2P

    def __init__(
        self, vllm_config: VllmConfig, role: KVConnectorRole, kv_cache_config: KVCacheConfig
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        check_configuration(vllm_config, kv_cache_config)
        self._options = create_options(vllm_config)
        self._rank_count: int = vllm_config.parallel_config.tensor_parallel_size
        self._layer_specs = get_layer_specs(kv_cache_config.kv_cache_groups[0])
        self._block_size: int = next(iter(self._layer_specs.values())).block_size
        self._unfinished_request_ids: set[str] = set()
        self._resources = contextlib.ExitStack()
        self._telemetry: Telemetry | None = None
        self._worker: Worker | None = None
        self._prefill_scheduler: PrefillScheduler | None = None
        self._decode_scheduler: DecodeScheduler | None = None

    def shutdown(self) -> None:
        self._resources.close()

    # The engine core's methods.

    def set_xfer_handshake_metadata(self, metadata: dict[int, HandshakeMetadata]) -> None:
        workers = [metadata[rank].worker for rank in range(self._rank_count)]
        if len({worker.fingerprint for worker in workers}) != 1:
            raise ValueError("the ranks' fingerprints differ; each rank has logged its inputs")
        self._telemetry = Telemetry(
            f"{self._options.name}/rank/{self._rank_count}", self._options.event_file
        )
        self._resources.callback(self._telemetry.close)
        staging = StagingAllocator(workers[0].staging_page_count)
        if self._kv_transfer_config.is_kv_consumer:
            self._decode_scheduler = DecodeScheduler(
                self._rank_count, self._block_size, staging, self._telemetry
            )
        if self._kv_transfer_config.is_kv_producer:
            self._prefill_scheduler = PrefillScheduler(
                workers, self._block_size, self._kv_cache_manager, staging, self._telemetry
            )
            # The workers cannot tell an idle engine core from a stopped one, so this process
            # sends heartbeats as one more rank of the pod.
            source = Source(
                **self._options.get_source_arguments(self._rank_count, self._rank_count),
                fingerprint=workers[0].fingerprint,
                on_event=self._telemetry.handle_event,
            )
            self._resources.enter_context(source)
            self._resources.callback(source.start_drain)

    def on_new_request(self, request: Request) -> None:
        if not request.resumable:  # A session may wait for its client, without steps.
            self._unfinished_request_ids.add(request.request_id)
        parameters = parse_parameters(request)
        if self._prefill_scheduler:
            self._prefill_scheduler.add_request(request, parameters)
        if self._decode_scheduler:
            self._decode_scheduler.add_request(request, parameters)

    def get_num_new_matched_tokens(
        self, request: Request, num_computed_tokens: int
    ) -> tuple[int | None, bool]:
        if not self._decode_scheduler:
            return 0, False
        token_count = self._decode_scheduler.count_loadable_tokens(request, num_computed_tokens)
        return token_count, bool(token_count)

    def update_state_after_alloc(
        self, request: Request, blocks: KVCacheBlocks, num_external_tokens: int
    ) -> None:
        if self._decode_scheduler:
            [block_ids] = blocks.get_block_ids()
            self._decode_scheduler.handle_allocation(request, block_ids, num_external_tokens)

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> StepMetadata:
        prefill, decode = self._prefill_scheduler, self._decode_scheduler
        step = Step(
            prefill.build_step(scheduler_output) if prefill else None,
            decode.build_step(scheduler_output) if decode else None,
            has_pending_work=bool(self._unfinished_request_ids),
        )
        return StepMetadata(step)

    def update_connector_output(self, connector_output: KVConnectorOutput) -> None:
        if self._prefill_scheduler and connector_output.finished_sending:
            self._prefill_scheduler.handle_releases(connector_output.finished_sending)
        if self._decode_scheduler and connector_output.finished_recving:
            self._decode_scheduler.handle_load_results(
                connector_output.finished_recving, connector_output.failed_recving
            )

    def request_finished(
        self, request: Request, block_ids: list[int]
    ) -> tuple[bool, dict[str, Any] | None]:
        self._unfinished_request_ids.discard(request.request_id)
        prefill, decode = self._prefill_scheduler, self._decode_scheduler
        if prefill and (parameters := prefill.finish_request(request, block_ids)):
            return True, parameters
        return False, decode.finish_request(request) if decode else None

    # The workers' methods.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        caches = {name: kv_caches[name] for name in self._layer_specs}
        views = {}
        for name, cache in caches.items():
            view = view_pages(cache, self._kv_cache_config.num_blocks)
            if view.shape[1] != self._layer_specs[name].page_size_bytes:
                raise ValueError(
                    f"a page of {name} has {self._layer_specs[name].page_size_bytes} bytes, but "
                    f"its tensor covers {view.shape[1]}"
                )
            # A layer that reads another layer's cache has the same address.
            views[view.data_ptr()] = view
        self._worker = Worker(
            self._options,
            self._create_pages(list(views.values())),
            compute_fingerprint(self._vllm_config, caches, self._block_size),
            rank=get_tensor_model_parallel_rank(),
            rank_count=self._rank_count,
            is_producer=self._kv_transfer_config.is_kv_producer,
            is_consumer=self._kv_transfer_config.is_kv_consumer,
        )
        self._resources.callback(self._worker.close)
        self._telemetry = self._worker.telemetry

    def get_handshake_metadata(self) -> HandshakeMetadata:
        return HandshakeMetadata(self._get_worker().info)

    def bind_connector_metadata(self, connector_metadata: StepMetadata) -> None:
        super().bind_connector_metadata(connector_metadata)
        self._get_worker().start_step(connector_metadata.step)

    def start_load_kv(self, forward_context: object, **kwargs: object) -> None:
        """Does nothing: vLLM calls it after the forward pass, and the loads start before that."""

    def wait_for_layer_load(self, layer_name: str) -> None:
        """Does nothing: a request is scheduled only after its whole load was verified."""

    def save_kv_layer(self, *arguments: object, **kwargs: object) -> None:
        self._get_worker().finish_layer()

    def wait_for_save(self) -> None:
        self._get_worker().finish_step()

    def get_transfer_results(self, finished_req_ids: set[str]) -> KVConnectorTransferResults:
        worker = self._get_worker()
        results = worker.decode.take_results() if worker.decode else {}
        return KVConnectorTransferResults(
            finished_sending=worker.prefill.take_releases(finished_req_ids)
            if worker.prefill
            else set(),
            finished_recving=set(results),
            failed_recving={
                request_id for request_id, is_loaded in results.items() if not is_loaded
            },
        )

    # Metrics. The class methods run in the API server.

    def get_kv_connector_stats(self) -> Statistics | None:
        samples = self._telemetry.take_samples() if self._telemetry else None
        return self.build_kv_connector_stats({"samples": samples}) if samples else None

    @classmethod
    def build_kv_connector_stats(cls, data: dict[str, Any] | None = None) -> Statistics:
        statistics = Statistics()
        statistics.data = data or {}
        return statistics

    @classmethod
    def build_prom_metrics(cls, *arguments: Any) -> PrometheusMetrics:
        return PrometheusMetrics(*arguments)

    def _get_worker(self) -> Worker:
        assert self._worker is not None, "register_kv_caches was not called"
        return self._worker

    def _create_pages(self, layers: list[torch.Tensor]) -> Pages:
        if layers[0].device.type == "cpu":
            return HostPages(layers)
        page_bytes = sum(layer.shape[1] for layer in layers)
        longest_prompt_bytes = page_bytes * math.ceil(
            self._vllm_config.model_config.max_model_len / self._block_size
        )
        staging_bytes = self._options.staging_bytes or max(
            MIN_DEFAULT_STAGING_BYTES, longest_prompt_bytes
        )
        if staging_bytes < page_bytes:
            raise ValueError(f"staging_bytes is {staging_bytes}, but one page has {page_bytes}")
        return StagedPages(layers, min(len(layers[0]), staging_bytes // page_bytes))
