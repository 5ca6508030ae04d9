"""A router's decisions: placement, admission, rescue and cost estimates.

The headers in include/kvhandoff/policy state each contract, and docs/policy.md has an example.
Durations are in seconds. `now` and `start_time` are values of `time.monotonic()`, and `now` must
not decrease between the calls on one object. Ids and hash keys are unsigned 64-bit integers.
"""

from kvhandoff._native import (
    AdmissionController,
    Availability,
    Choice,
    CostEstimator,
    Demand,
    History,
    InstanceRole,
    InstanceSelector,
    OutlierChange,
    RescuePolicy,
)

__all__ = [
    "AdmissionController",
    "Availability",
    "Choice",
    "CostEstimator",
    "Demand",
    "History",
    "InstanceRole",
    "InstanceSelector",
    "OutlierChange",
    "RescuePolicy",
]
