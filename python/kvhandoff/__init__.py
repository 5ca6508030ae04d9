"""Moves KV cache blocks from prefill to decode workers, and gives up quickly on a dead source."""

from kvhandoff._liveness import FleetWatcher, Tracker
from kvhandoff._loader import FallbackError, Load, Loader
from kvhandoff._native import Blocks, FailureScope, PodStatus, Ticket
from kvhandoff._source import Offer, Source

__all__ = [
    "Blocks",
    "FailureScope",
    "FallbackError",
    "FleetWatcher",
    "Load",
    "Loader",
    "Offer",
    "PodStatus",
    "Source",
    "Ticket",
    "Tracker",
]
