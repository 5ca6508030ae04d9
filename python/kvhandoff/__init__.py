"""Moves KV cache blocks from prefill to decode workers, and gives up quickly on a dead source."""

from kvhandoff._events import Metrics
from kvhandoff._liveness import FleetWatcher, Tracker
from kvhandoff._loader import FallbackError, Load, Loader
from kvhandoff._native import (
    Blocks,
    FailureScope,
    LoadProgress,
    OfferHold,
    PagedCache,
    PeerTransport,
    PodStatus,
    RankStatus,
    RdmaOptions,
    SourceEndpoint,
    Ticket,
)
from kvhandoff._source import Offer, Source

__all__ = [
    "Blocks",
    "FailureScope",
    "FallbackError",
    "FleetWatcher",
    "Load",
    "LoadProgress",
    "Loader",
    "Metrics",
    "Offer",
    "OfferHold",
    "PagedCache",
    "PeerTransport",
    "PodStatus",
    "RankStatus",
    "RdmaOptions",
    "Source",
    "SourceEndpoint",
    "Ticket",
    "Tracker",
]
