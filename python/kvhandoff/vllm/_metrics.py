"""Carries the samples of `Telemetry` to vLLM's API server, which exports them on /metrics."""

import collections
from dataclasses import dataclass
from typing import Any, Self

from vllm.distributed.kv_transfer.kv_connector.v1.metrics import (
    KVConnectorPromMetrics,
    KVConnectorStats,
)

LOAD_SECONDS_BUCKETS = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 5, 10, 30)
PATHS = ("transfer", "local_prefill")


@dataclass
class Statistics(KVConnectorStats):
    """`data["samples"]` is a list of `Sample`."""

    def reset(self) -> None:
        self.data.clear()

    def is_empty(self) -> bool:
        return not self.data.get("samples")

    def aggregate(self, other: Self) -> Self:
        self.data.setdefault("samples", []).extend(other.data.get("samples", ()))
        return self

    def reduce(self) -> dict[str, int]:
        """Returns the figures of vLLM's periodic log line."""
        return collections.Counter(
            label_values[0]
            for name, label_values, _ in self.data.get("samples", ())
            if name == "requests" or (name == "events" and label_values[0] in ("offer", "abandon"))
        )


class PrometheusMetrics(KVConnectorPromMetrics):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)

        def create_metric(kind: Any, name: str, text: str, *labels: str, **options: Any) -> Any:
            return kind(f"kvhandoff_{name}", text, [*self._labelnames, *labels], **options)

        counter, gauge, histogram = self._counter_cls, self._gauge_cls, self._histogram_cls
        self._counters = {
            "requests": create_metric(
                counter, "requests", "Routed requests by the origin of their KV state.", "path"
            ),
            "events": create_metric(
                counter, "events", "Events, summed over the ranks.", "event", "reason"
            ),
            "loaded_bytes": create_metric(
                counter, "loaded_bytes", "Verified bytes of loads, summed over the ranks."
            ),
        }
        self._held_blocks = create_metric(
            gauge,
            "held_blocks",
            "Cache blocks of finished requests that wait for a decode instance.",
            multiprocess_mode="mostrecent",
        )
        self._peer_uses_rdma = create_metric(
            gauge,
            "peer_uses_rdma",
            "1 if the last RDMA link to a prefill rank has connected, and 0 if it has failed.",
            "peer",
            multiprocess_mode="mostrecent",
        )
        self._load_seconds = create_metric(
            histogram,
            "load_seconds",
            "From the start of a rank's load until the engine has its result.",
            buckets=LOAD_SECONDS_BUCKETS,
        )
        # A series that starts at 0 makes its first increase visible to rate().
        for engine_labels in self.per_engine_labelvalues.values():
            self._held_blocks.labels(*engine_labels).set(0)
            self._counters["loaded_bytes"].labels(*engine_labels)
            for path in PATHS:
                self._counters["requests"].labels(*engine_labels, path)

    def observe(self, transfer_stats_data: dict[str, Any], engine_idx: int = 0) -> None:
        for name, label_values, value in transfer_stats_data["samples"]:
            labels = [*self.per_engine_labelvalues[engine_idx], *label_values]
            if name == "held_blocks":
                self._held_blocks.labels(*labels).set(value)
            elif name == "peer_uses_rdma":
                self._peer_uses_rdma.labels(*labels).set(value)
            elif name == "load_seconds":
                self._load_seconds.labels(*labels).observe(value)
            else:
                self._counters[name].labels(*labels).inc(value)
