"""What the scheduler's connector and the workers' connectors send to each other through vLLM.

`request_id` is vLLM's id of a request in this instance. The engine core numbers the offers and the
loads. A page is one of vLLM's blocks, in a group's layers. kvhandoff/paged/layout.h describes a
prompt's parts.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

from kvhandoff import _native
from kvhandoff.vllm._options import Options

# An offer's id, and the index of one of its parts.
PartId = tuple[int, int]


@dataclass(frozen=True)
class WorkerInfo:
    """Each worker's report at start-up."""

    options: Options
    fingerprint: str
    layout: _native.PagedLayout
    # None if the instance offers no state.
    endpoint: _native.SourceEndpoint | None
    # None unless the instance loads state, and several of its ranks hold the same state.
    relay_endpoint: _native.SourceEndpoint | None
    page_bytes: int
    # None if the cache is in host memory, which needs no staging.
    staging_page_count: int | None


class AttemptId(NamedTuple):
    """Names a request in events, as the router does."""

    request_id: str
    attempt: int


@dataclass(frozen=True)
class PageMapping:
    cache_indices: list[int]
    # The staging page for each of `cache_indices`, or the same list without staging.
    host_indices: list[int]


@dataclass(frozen=True)
class Publication:
    part_id: PartId
    pages: PageMapping
    # Set for a prompt's last part.
    ended_attempt: AttemptId | None


@dataclass
class PrefillStep:
    """The work of one step for the workers' senders, in the order in which they do it."""

    # Whether the scheduler has unfinished requests, so that another step has to follow.
    has_pending_work: bool = False
    # Whether the scheduler is paused while a handoff needs prefill. The step is then no progress.
    is_paused: bool = False
    # Whether it has no tokens, and vLLM runs a dummy forward pass for the step group afterwards.
    # False while `is_paused`, because it extends the progress timeout.
    precedes_dummy_step: bool = False
    # Whether any offer is unreleased.
    has_offers: bool = False
    # Each has the offer's id, the prompt and the claim timeout.
    offers: list[tuple[int, _native.PagedPrompt, float]] = field(default_factory=list)
    cancelled_ids: list[int] = field(default_factory=list)
    started_attempts: list[AttemptId] = field(default_factory=list)
    # The parts that earlier steps have completed, so that they need not wait for this one.
    cached_publications: list[Publication] = field(default_factory=list)
    # The parts that are complete after this step's forward pass.
    publications: list[Publication] = field(default_factory=list)


class OpenLoad(NamedTuple):
    load_id: int
    prompt: _native.PagedPrompt
    relay_endpoints: list[_native.SourceEndpoint]


class StartLoad(NamedTuple):
    load_id: int
    request_id: str
    # The length of the local prefix hit, and the other pages of all parts.
    cached_token_count: int
    pages: PageMapping
    recompute_time: float | None


class ReportLoad(NamedTuple):
    load_id: int
    collector_address: str
    report_id: int


class CancelLoad(NamedTuple):
    load_id: int
    reason: _native.FallbackReason


class SetCollector(NamedTuple):
    address: str


LoadCommand = SetCollector | OpenLoad | StartLoad | ReportLoad | CancelLoad


@dataclass(frozen=True)
class Step:
    prefill: PrefillStep = field(default_factory=PrefillStep)
    decode: list[LoadCommand] = field(default_factory=list)


class LoadReport(NamedTuple):
    request_id: str
    rank: int
    progress: _native.LoadProgress
    failure: _native.FallbackReason | None
    is_done: bool


@dataclass
class StepReport:
    """What one or more workers report after a step."""

    released_parts: list[PartId]
    loads: list[LoadReport]
