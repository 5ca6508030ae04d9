"""vLLM's connector interface. vLLM creates one object in the engine core and one in each worker."""

import logging
import os
from dataclasses import dataclass, replace
from typing import Any, Self

import torch
from vllm.config import VllmConfig
from vllm.distributed import get_tensor_model_parallel_rank
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
    KVConnectorRole,
    KVConnectorTransferResults,
    KVConnectorWorkerMetadata,
    SupportsHMA,
)
from vllm.utils import cpu_resource_utils
from vllm.v1.core.kv_cache_manager import KVCacheBlocks, KVCacheManager
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.metrics.cache_hit_source import CacheHitSource
from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import Request

from kvhandoff import _native
from kvhandoff.vllm._cache_groups import describe_cache
from kvhandoff.vllm._callers import find_caller, find_draft_slot_mapping, find_model
from kvhandoff.vllm._configuration import (
    can_transfer_histories,
    check_configuration,
    create_options,
)
from kvhandoff.vllm._decode_scheduler import DecodeScheduler
from kvhandoff.vllm._encoder_progress import watch_encoder_layers
from kvhandoff.vllm._identity import RequestIdentifier, compute_fingerprint
from kvhandoff.vllm._messages import Step, StepReport, WorkerInfo
from kvhandoff.vllm._metrics import PrometheusMetrics, Statistics
from kvhandoff.vllm._nodes import Nodes
from kvhandoff.vllm._offers import OfferTable
from kvhandoff.vllm._pages import HostPages, Pages, StagedPages
from kvhandoff.vllm._parameters import TransferParameters, parse_parameters
from kvhandoff.vllm._phases import REPORT_METHOD
from kvhandoff.vllm._prefill_scheduler import PrefillScheduler
from kvhandoff.vllm._ranks import count_host_workers, is_on_one_host, resolve_options
from kvhandoff.vllm._readiness import serve_readiness
from kvhandoff.vllm._replay_scheduler import (
    ReplayScheduler,
    install_model_runner_hook,
    set_new_outputs,
    uses_first_model_runner,
)
from kvhandoff.vllm._scheduler import Instance
from kvhandoff.vllm._scheduler_control import SchedulerControl
from kvhandoff.vllm._staging_allocator import StagingAllocator
from kvhandoff.vllm._staging_memory import compute_staging_page_count
from kvhandoff.vllm._step_progress import watch_step_start, watch_unreported_layers
from kvhandoff.vllm._worker import Worker

logger = logging.getLogger("vllm.kvhandoff")

# vLLM's kernels write no state for a token with this cache slot.
NO_SLOT = -1


@dataclass
class HandshakeMetadata(KVConnectorHandshakeMetadata):
    worker: WorkerInfo


@dataclass
class StepMetadata(KVConnectorMetadata):
    step: Step
    replayed_outputs: dict[str, list[int]]


@dataclass
class WorkerMetadata(KVConnectorWorkerMetadata):
    report: StepReport

    def aggregate(self, other: Self) -> Self:
        self.report.released_parts += other.report.released_parts
        self.report.loads += other.report.loads
        return self


class KvHandoffConnector(KVConnectorBase_V1, SupportsHMA):
    """Hands a prompt's KV state from a prefill instance to a decode instance."""

    _cache_hit_source = CacheHitSource.P2P

    def __init__(
        self, vllm_config: VllmConfig, role: KVConnectorRole, kv_cache_config: KVCacheConfig
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._options = create_options(vllm_config)
        if role == KVConnectorRole.WORKER:
            check_configuration(vllm_config, kv_cache_config)
            has_histories = can_transfer_histories(vllm_config, kv_cache_config)
            self._options = replace(self._options, history_transfer=has_histories)
        self._rank_count: int = vllm_config.parallel_config.tensor_parallel_size
        self._nodes: Nodes | None = None
        self._worker: Worker | None = None
        self._draft_slot_mapping: torch.Tensor | None = None
        self._offers: OfferTable | None = None
        self._core_source: _native.Source | None = None
        self._prefill_scheduler: PrefillScheduler | None = None
        self._decode_scheduler: DecodeScheduler | None = None

    @classmethod
    def get_required_kvcache_layout(cls, vllm_config: VllmConfig) -> str | None:
        """A preference, which VLLM_KV_CACHE_LAYOUT overrides. It makes each head contiguous."""
        model_config = vllm_config.model_config
        return "LBHNC" if model_config and not model_config.use_mla else None

    def shutdown(self) -> None:
        if self._nodes:
            self._nodes.resources.close()

    # The engine core's methods.

    def bind_kv_cache_manager(self, kv_cache_manager: KVCacheManager) -> None:
        super().bind_kv_cache_manager(kv_cache_manager)
        self._scheduler = find_caller("finish_requests")

    def set_xfer_handshake_metadata(self, metadata: dict[int, HandshakeMetadata]) -> None:
        if self._nodes:  # vLLM repeats the handshake with the same workers when it wakes up.
            return
        workers = [metadata[rank].worker for rank in range(self._rank_count)]
        if len({worker.fingerprint for worker in workers}) != 1:
            raise ValueError("the ranks' fingerprints differ; each rank has logged its inputs")
        options, is_producer = workers[0].options, self._kv_transfer_config.is_kv_producer
        name = options.get_node_name(self._rank_count, self._rank_count, is_producer)
        self._nodes = Nodes(options, name, workers[0].fingerprint, is_producer)
        self._engine_core = find_caller("shutdown_state")
        if self._engine_core:
            setattr(self._engine_core, REPORT_METHOD, self.report_phases)
        self._identifier = RequestIdentifier(self._vllm_config)
        scheduler = SchedulerControl(self._scheduler)
        scheduler.evict_unwritten_pages_at_preemption(
            [group.page_tokens for group in workers[0].layout.groups]
        )
        scheduler.evict_pages_at_load_failure()
        scheduler.schedule_streams_first()
        scheduler.skip_unused_lookups(self._is_waiting)
        scheduler.disable_proposal_padding()
        self._replays = ReplayScheduler(self._vllm_config, scheduler)
        instance = Instance(
            self._vllm_config,
            scheduler,
            self._kv_cache_manager,
            workers[0].layout,
            workers[0].page_bytes,
            StagingAllocator(min(worker.staging_page_count or 0 for worker in workers) or None),
            self._identifier,
            self._nodes,
            self._replays,
            [worker.relay_endpoint for worker in workers if worker.relay_endpoint],
        )
        self._offers = OfferTable(instance)
        endpoints = [worker.endpoint for worker in workers if worker.endpoint]
        if self._kv_transfer_config.is_kv_consumer:
            self._decode_scheduler = DecodeScheduler(instance, self._offers, endpoints)
        if is_producer:
            self._prefill_scheduler = PrefillScheduler(instance, self._offers, endpoints)
        elif endpoints:
            self._core_source = self._nodes.start_node(
                lambda context: _native.Source(
                    context.runtime, context.create_core_source_options(self._rank_count)
                )
            )
        logger.info("KV handoff history_transfer: %s", options.history_transfer)
        if options.admin_port:
            self._nodes.resources.enter_context(serve_readiness(options, self._is_ready))
        self._nodes.resources.callback(self._start_drain)

    def on_new_request(self, request: Request) -> None:
        self._identifier.add_request(request)
        if request.resumable:  # A session's prompt grows, and it may wait for its client.
            return
        parameters = parse_parameters(request)
        self._replays.add_request(request, parameters)
        prefill, decode = self._prefill_scheduler, self._decode_scheduler
        role = prefill if prefill and parameters.do_remote_decode else decode or prefill
        assert role is not None, "set_xfer_handshake_metadata was not called"
        try:
            role.add_request(request, parameters)
        except ValueError as error:
            logger.warning("Ignoring kv_transfer_params of %r: %s", request.request_id, error)
            self._replays.fail_replay(request, "its dispatch is malformed")
            role.add_request(request, TransferParameters())

    def report_phases(self, phases_by_dispatch: dict[str, str]) -> None:
        """The API server calls it through the engine core."""
        reports = [_native.PhaseReport(*item) for item in phases_by_dispatch.items()]
        for role in (self._prefill_scheduler, self._decode_scheduler):
            if role is not None:
                role.report_phases(reports)

    def get_num_new_matched_tokens(
        self, request: Request, num_computed_tokens: int
    ) -> tuple[int | None, bool]:
        if not self._replays.try_restore_output(request):
            return None, False
        role = self._find_role(request)
        token_count = role.count_loadable_tokens(request, num_computed_tokens) if role else 0
        return token_count, bool(token_count)

    def update_state_after_alloc(
        self, request: Request, blocks: KVCacheBlocks, num_external_tokens: int
    ) -> None:
        if role := self._find_role(request):
            role.handle_allocation(request, blocks, num_external_tokens)

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> StepMetadata:
        self._check_shutdown()
        prefill, decode = self._prefill_scheduler, self._decode_scheduler
        has_remote_prompts = prefill is not None and prefill.has_uncomputed_prompts()
        if prefill:
            step = Step(*prefill.start_step(scheduler_output))
        else:
            step = Step(self._get_offers().start_step())
        if decode:
            step.decode.extend(decode.start_step(scheduler_output, has_remote_prompts))
        return StepMetadata(step, self._replays.get_new_outputs(scheduler_output))

    def update_connector_output(self, connector_output: KVConnectorOutput) -> None:
        report = connector_output.kv_connector_worker_meta.report
        if connector_output.invalid_block_ids:
            self._get_offers().cancel_invalid_offers(connector_output.invalid_block_ids)
        for role in (self._prefill_scheduler, self._decode_scheduler):
            if role is not None:
                # vLLM reads `finished_recving` after this call.
                connector_output.finished_recving = role.finish_step(
                    report.loads, connector_output.finished_recving or set()
                )
        # A release can remove a request from its agent, which must have had the step's end.
        self._get_offers().finish_step(report.released_parts)

    def has_pending_push_work(self) -> bool:
        """Keeps the engine stepping although it has no requests."""
        self._check_shutdown()  # An idle engine exits without another step.
        offers, decode = self._offers, self._decode_scheduler
        return bool((offers and offers.has_offers()) or (decode and decode.has_unreported_blocks()))

    def request_finished(
        self, request: Request, block_ids: object
    ) -> tuple[bool, dict[str, Any] | None]:
        """vLLM may free the request, because its offers hold references to their blocks."""
        prefill, decode = self._prefill_scheduler, self._decode_scheduler
        parameters = prefill.finish_request(request) if prefill else None
        parameters = parameters or (decode.finish_request(request) if decode else None)
        self._replays.remove_request(request)
        return False, parameters

    request_finished_all_groups = request_finished

    # The workers' methods.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        config, parallel_config = self._vllm_config, self._vllm_config.parallel_config
        tensors, groups, early_layers = describe_cache(config, self._kv_cache_config, kv_caches)
        layout = _native.PagedLayout(groups, self._rank_count, self._options.max_decode_ranks)
        self._worker = Worker(
            resolve_options(self._options, parallel_config),
            self._create_pages(tensors, layout),
            compute_fingerprint(config, self._kv_cache_config, kv_caches, layout.describe_state()),
            groups=groups,
            early_layers=early_layers,
            rank=get_tensor_model_parallel_rank(),
            rank_count=self._rank_count,
            is_producer=self._kv_transfer_config.is_kv_producer,
            is_consumer=self._kv_transfer_config.is_kv_consumer,
            is_on_one_host=is_on_one_host(parallel_config),
        )
        self._nodes = self._worker.nodes
        if uses_first_model_runner(config):
            install_model_runner_hook()
            if runner := find_caller("input_batch"):
                from kvhandoff.vllm._first_model_runner import isolate_rows

                isolate_rows(runner)
        watch_step_start(find_caller("execute_model"), self._worker.prepare_step)
        watch_unreported_layers(config, find_model(), self._worker.finish_layer)
        watch_encoder_layers(find_model(), self._worker.finish_layer)
        if parallel_config.data_parallel_size > 1:
            self._draft_slot_mapping = find_draft_slot_mapping()

    def get_handshake_metadata(self) -> HandshakeMetadata:
        return HandshakeMetadata(self._get_worker().info)

    def handle_preemptions(self, kv_connector_metadata: StepMetadata) -> None:
        """vLLM's first model runner calls it before it adds the step's new requests."""
        set_new_outputs(kv_connector_metadata.replayed_outputs)

    def bind_connector_metadata(self, connector_metadata: StepMetadata) -> None:
        super().bind_connector_metadata(connector_metadata)
        self._get_worker().start_step(connector_metadata.step)

    def start_load_kv(self, forward_context: object, **kwargs: object) -> None:
        """Does nothing: vLLM calls it after the forward pass, and the loads start before that."""

    def wait_for_layer_load(self, layer_name: str) -> None:
        """Does nothing: a request is scheduled only after its whole load was verified."""

    def save_kv_layer(self, layer_name: str, *arguments: object, **kwargs: object) -> None:
        self._get_worker().finish_layer(layer_name)

    def wait_for_save(self) -> None:
        # In a dummy step, the draft model would overwrite its last slots. Their page may then be
        # published, or belong to another request's load.
        if self._draft_slot_mapping is not None:
            self._draft_slot_mapping.fill_(NO_SLOT)
        self._get_worker().finish_step()

    def get_transfer_results(self, finished_req_ids: set[str]) -> KVConnectorTransferResults:
        self._report = self._get_worker().take_report()
        ended_loads = [load for load in self._report.loads if load.is_done]
        return KVConnectorTransferResults(
            finished_recving={load.request_id for load in ended_loads},
            failed_recving={load.request_id for load in ended_loads if load.failure is not None},
        )

    def build_connector_worker_meta(self) -> WorkerMetadata:
        """Never None, so that vLLM calls `update_connector_output` once for each step."""
        return WorkerMetadata(self._report)

    # Metrics. The class methods run in the API server.

    def get_kv_connector_stats(self) -> Statistics | None:
        samples = self._nodes.telemetry.take_samples() if self._nodes else None
        return self.build_kv_connector_stats({"samples": samples}) if samples else None

    @classmethod
    def build_kv_connector_stats(cls, data: dict[str, Any] | None = None) -> Statistics:
        statistics = Statistics()
        statistics.data = data or {}
        return statistics

    @classmethod
    def build_prom_metrics(cls, *arguments: Any) -> PrometheusMetrics:
        return PrometheusMetrics(*arguments)

    def _is_ready(self) -> bool:
        roles = (self._prefill_scheduler, self._decode_scheduler)
        is_running = not self._engine_core or self._engine_core.is_running()
        return is_running and all(role.is_registered() for role in roles if role is not None)

    def _check_shutdown(self) -> None:
        """With --shutdown-timeout, the engine rejects new requests while it finishes the others."""
        if self._engine_core and not self._engine_core.is_running():
            self._start_drain()

    def _start_drain(self) -> None:
        for node in (self._prefill_scheduler, self._decode_scheduler, self._core_source):
            if node is not None:
                node.start_drain()

    def _find_role(self, request: Request) -> PrefillScheduler | DecodeScheduler | None:
        prefill = self._prefill_scheduler
        return prefill if prefill and prefill.has_request(request) else self._decode_scheduler

    def _is_waiting(self, request: Request) -> bool:
        role = self._find_role(request)
        return role is not None and role.is_waiting(request)

    def _get_offers(self) -> OfferTable:
        assert self._offers is not None, "set_xfer_handshake_metadata was not called"
        return self._offers

    def _get_worker(self) -> Worker:
        assert self._worker is not None, "register_kv_caches was not called"
        return self._worker

    def _create_pages(self, layers: list[torch.Tensor], layout: _native.PagedLayout) -> Pages:
        if layers[0].device.type == "cpu":
            return HostPages(layers)
        config = self._vllm_config
        memory_limit = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        if cgroup_limit := cpu_resource_utils.get_cgroup_memory_limit():
            memory_limit = min(memory_limit, cgroup_limit)
        page_count = compute_staging_page_count(
            self._options.staging_bytes,
            page_bytes=sum(layer.shape[1] for layer in layers),
            cache_page_count=len(layers[0]),
            max_prompt_page_count=sum(layout.count_peak_pages(config.model_config.max_model_len)),
            rank_memory_limit=memory_limit // count_host_workers(config.parallel_config),
        )
        return StagedPages(layers, page_count)
