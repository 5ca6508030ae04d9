"""Decides after which layers of a step its parts are published. See journal/layer-order.md."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from kvhandoff import _native

# Each batch costs device copies and a chunk for each offer, so it has at least this size.
MIN_BATCH_BYTES = 4 << 20
# A batch has this share of the step's layers. The last ones shrink, so that little is left to send.
MAX_BATCH_SHARE = 1 / 8


class LayerPosition(NamedTuple):
    group_index: int
    # As in `Segment`.
    layer_index: int


class LayerBatch(NamedTuple):
    """The layers [first_layer, end_layer) of one group."""

    first_layer: int
    end_layer: int


def count_layers(group: _native.GroupOptions) -> int:
    return max(segment.layer_index for segment in group.segments) + 1


class LayerSchedule:
    """The schedule of one step. A group's last layer always waits for the end of the step, so no
    load completes before the worker has seen all layers of that step."""

    def __init__(
        self, layer_counts: Sequence[int], byte_counts: Mapping[int, int] | None = None
    ) -> None:
        """`byte_counts` has the size of the step's parts in each group that has any."""
        byte_counts = byte_counts or {}
        self._layer_counts = layer_counts
        self._layer_bytes = {
            group: byte_count / layer_counts[group] for group, byte_count in byte_counts.items()
        }
        self._remaining_bytes: float = sum(byte_counts.values())
        self._max_batch_bytes = self._remaining_bytes * MAX_BATCH_SHARE
        self._batch_bytes = 0.0
        self._reported_layers: set[LayerPosition] = set()
        self._final_counts = dict.fromkeys(byte_counts, 0)
        self._published_counts = dict.fromkeys(byte_counts, 0)

    def is_reported(self, position: LayerPosition) -> bool:
        return position in self._reported_layers

    def has_published_layers(self) -> bool:
        return any(self._published_counts.values())

    def finish_layer(self, position: LayerPosition) -> dict[int, LayerBatch]:
        """Returns the batch of each group that is to be published now."""
        self._reported_layers.add(position)
        group = position.group_index
        while (
            group in self._final_counts
            and self._final_counts[group] + 1 < self._layer_counts[group]
            and self.is_reported(LayerPosition(group, self._final_counts[group]))
        ):
            self._final_counts[group] += 1
            self._batch_bytes += self._layer_bytes[group]
            self._remaining_bytes -= self._layer_bytes[group]
        required_bytes = max(MIN_BATCH_BYTES, min(self._remaining_bytes, self._max_batch_bytes))
        return self._take_batches(self._final_counts) if self._batch_bytes >= required_bytes else {}

    def finish_step(self) -> dict[int, LayerBatch]:
        return self._take_batches(dict.fromkeys(self._final_counts, _native.ALL_LAYERS))

    def _take_batches(self, end_layers: dict[int, int]) -> dict[int, LayerBatch]:
        batches = {
            group: LayerBatch(first_layer, end_layers[group])
            for group, first_layer in self._published_counts.items()
            if first_layer < end_layers[group]
        }
        self._published_counts, self._batch_bytes = dict(end_layers), 0
        return batches
