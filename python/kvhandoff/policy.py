"""A router's decisions: placement, admission and cost estimates.

The headers in include/kvhandoff/policy state each contract. Durations are in seconds, and `now` and
deadlines are values of `time.monotonic()`. `now` must not decrease between the calls on one object.
"""

from kvhandoff._native import (
    AdmissionController,
    CostEstimator,
    Decision,
    Forecast,
    HandoffOutcome,
    PlacedRank,
    Placement,
    RankSelector,
    WorkerChoice,
    WorkerDemand,
    WorkerSelector,
)

__all__ = [
    "AdmissionController",
    "CostEstimator",
    "Decision",
    "Forecast",
    "HandoffOutcome",
    "PlacedRank",
    "Placement",
    "RankSelector",
    "WorkerChoice",
    "WorkerDemand",
    "WorkerSelector",
]
