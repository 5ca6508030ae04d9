"""Assembles the connector's objects in one worker process. It needs PyTorch, but not vLLM."""

from collections.abc import Mapping

import torch

from kvhandoff import _native
from kvhandoff.vllm._decode_worker import DecodeWorker
from kvhandoff.vllm._layer_schedule import LayerPosition, count_layers
from kvhandoff.vllm._messages import Step, StepReport, WorkerInfo
from kvhandoff.vllm._nodes import Nodes
from kvhandoff.vllm._options import Options
from kvhandoff.vllm._pages import Pages
from kvhandoff.vllm._prefill_worker import PrefillWorker


def find_pci_address() -> str:
    """Returns that of this process's GPU, or "" if it has none or PyTorch does not report it."""
    if not torch.cuda.is_initialized():
        return ""
    properties = torch.cuda.get_device_properties(torch.cuda.current_device())
    if not hasattr(properties, "pci_bus_id"):
        return ""
    domain, bus, device = properties.pci_domain_id, properties.pci_bus_id, properties.pci_device_id
    return f"{domain:04x}:{bus:02x}:{device:02x}.0"


def create_rdma_options(options: Options, rank: int, rank_count: int) -> _native.RdmaOptions | None:
    if options.transport != "rdma":
        return None
    return _native.RdmaOptions(
        device=options.rdma_device,
        pci_address=find_pci_address(),
        rank=options.data_parallel_rank.index * rank_count + rank,
        traffic_class=options.rdma_traffic_class,
    )


class Worker:
    def __init__(
        self,
        options: Options,
        pages: Pages,
        fingerprint: str,
        *,
        groups: list[_native.GroupOptions],
        rank: int,
        rank_count: int,
        is_producer: bool,
        is_consumer: bool,
        is_on_one_host: bool = True,
        early_layers: Mapping[str, LayerPosition] | None = None,
    ) -> None:
        """`early_layers` has the layers whose state is final when `finish_layer` names them."""
        self._early_layers = early_layers or {}
        name = options.get_node_name(rank, rank_count, is_producer)
        self.nodes = Nodes(
            options, name, fingerprint, is_producer, create_rdma_options(options, rank, rank_count)
        )
        host_cache = pages.host_cache
        cache = _native.RankCache(
            host_cache, groups, rank, rank_count, options.max_decode_ranks, pages.max_run_pages
        )
        layer_counts = [count_layers(group) for group in groups]
        # Histories move from an instance of either role to a prefill instance.
        has_sender = is_producer or options.history_transfer
        has_receiver = is_consumer or options.history_transfer
        self._prefill = (
            PrefillWorker(self.nodes, pages, cache, layer_counts) if has_sender else None
        )
        self._decode = (
            DecodeWorker(self.nodes, pages, cache, is_on_one_host) if has_receiver else None
        )
        self._is_producer, self._is_consumer = is_producer, is_consumer
        # A decode instance's steps spend no time on its sender while that has no offers.
        self._is_sending = is_producer
        endpoint = self._prefill.endpoint if self._prefill else None
        self.info = WorkerInfo(
            options,
            fingerprint,
            cache.layout,
            endpoint,
            self._decode.relay_endpoint if self._decode else None,
            host_cache.page_bytes,
            pages.staging_page_count,
        )

    def prepare_step(self) -> None:
        """Call it first in a step that has tokens, so that a hang before `start_step` shows."""
        if self._prefill and self._is_producer:
            self._prefill.set_pending_work(True)

    def start_step(self, step: Step) -> None:
        """Call it before the forward pass, so that the step's loads overlap with that pass."""
        self._is_sending = self._is_producer or step.prefill.has_offers
        if self._prefill and self._is_sending:
            self._prefill.start_step(step.prefill)
        if self._decode:
            self._decode.start_step(step.decode)

    def finish_layer(self, name: str = "") -> None:
        if self._prefill and self._is_sending:
            self._prefill.finish_layer()
            if position := self._early_layers.get(name):
                self._prefill.publish_layer(position)
        if self._decode and self._is_consumer:
            self._decode.finish_layer()

    def finish_step(self) -> None:
        if self._prefill and self._is_sending:
            self._prefill.finish_step()

    def take_report(self) -> StepReport:
        return StepReport(
            self._prefill.take_released_parts() if self._prefill and self._is_sending else [],
            self._decode.poll_loads() if self._decode else [],
        )
