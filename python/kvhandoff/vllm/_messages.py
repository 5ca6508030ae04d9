"""What the scheduler's connector and the workers' connectors send to each other through vLLM.

`request_id` is vLLM's id of a request in this instance. A page is one of vLLM's blocks, in all
layers.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

from kvhandoff import SourceEndpoint


@dataclass(frozen=True)
class WorkerInfo:
    """Each worker's report at start-up."""

    fingerprint: str
    endpoint: SourceEndpoint
    block_bytes: int
    page_bytes: int
    # None if the cache is in host memory, which needs no staging.
    staging_page_count: int | None


class AttemptId(NamedTuple):
    """Names a request in events, as the router does."""

    request_id: str
    attempt: int


@dataclass(frozen=True)
class Transfer:
    """An offer or a load, for every rank."""

    # Both are indexed by rank. The tickets are in JSON.
    tickets: list[str]
    content_digests: list[bytes]
    page_indices: list[int]
    # The staging page for each of `page_indices`, or empty without staging.
    staging_indices: list[int]
    attempt_id: AttemptId
    # Loads only: the number of leading pages that the local prefix cache has.
    skipped_page_count: int = 0
    recompute_time: float | None = None


@dataclass
class PrefillStep:
    """The work of one step for a prefill instance's workers."""

    started_attempts: list[AttemptId] = field(default_factory=list)
    # Offers whose tickets never left the instance. They are withdrawn before `offers` are made.
    withdrawn_request_ids: list[str] = field(default_factory=list)
    # The requests whose prompt ends in this step.
    offers: dict[str, Transfer] = field(default_factory=dict)


@dataclass
class DecodeStep:
    """The work of one step for a decode instance's workers, in the order in which they do it."""

    # The tickets of requests that wait for cache blocks.
    held_tickets: dict[str, list[str]] = field(default_factory=dict)
    loads: dict[str, Transfer] = field(default_factory=dict)
    declined_tickets: dict[str, list[str]] = field(default_factory=dict)
    cancelled_request_ids: list[str] = field(default_factory=list)
    # Each of these has the `reason` of its event.
    fallbacks: list[tuple[AttemptId, str]] = field(default_factory=list)
    first_tokens: list[tuple[AttemptId, str]] = field(default_factory=list)


@dataclass(frozen=True)
class Step:
    # Each is None if the instance lacks that role.
    prefill: PrefillStep | None
    decode: DecodeStep | None
    # Whether the scheduler has unfinished requests, so that another step has to follow.
    has_pending_work: bool
