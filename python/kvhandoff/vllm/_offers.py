"""The engine core's account of the workers' offers, for handoffs and histories in either role.

Another instance may read a part of a prompt before the request ends, and vLLM frees the blocks of
a preempted request without asking. So each computed part holds a reference to its blocks, until
every rank has reported that no socket and no device copy accesses them.
"""

import itertools
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from vllm.v1.core.kv_cache_utils import KVCacheBlock
from vllm.v1.request import Request

from kvhandoff import _native
from kvhandoff.vllm._messages import AttemptId, PageMapping, PartId, PrefillStep, Publication
from kvhandoff.vllm._scheduler import Instance

# The agent cancels a gateway's offers, so they need no timeout of their own.
GATEWAY_CLAIM_TIMEOUT = 3600.0


@dataclass
class Part:
    page_range: _native.PagedPart
    # The number of tokens after which no step writes its pages, unless the prompt ends before.
    end_token: int
    is_last: bool
    unreleased_rank_count: int
    # Set when the step that completes the part is scheduled.
    blocks: list[KVCacheBlock] = field(default_factory=list)
    # Set at the latest when the workers are told to publish it.
    pages: PageMapping | None = None


@dataclass(eq=False)
class Offer:
    offer_id: int
    request: Request
    handoff: _native.Handoff
    content_digest: bytes
    # Called once, when its last part is released.
    on_release: Callable[["Offer"], None]
    unreleased_parts: dict[int, Part] = field(default_factory=dict)
    is_cancelled: bool = False

    def is_history(self) -> bool:
        return self.handoff.end_token != 0


class OfferTable:
    """One for each instance, because its roles share the workers' senders."""

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._block_pool = instance.cache_manager.block_pool
        self._offer_ids = itertools.count()
        # Those that have unreleased parts.
        self._offers: dict[int, Offer] = {}
        # The computed parts that wait, each with the number of steps that have to end first.
        self._unpublished_parts: dict[PartId, int] = {}
        self.started_step_count = self._finished_step_count = 0
        self._next_step = PrefillStep()

    def has_offers(self) -> bool:
        return bool(self._offers)

    def can_stage(self, page_count: int) -> bool:
        """Whether the staging memory has room for `page_count` pages, and all waiting parts."""
        parts = map(self._get_part, self._unpublished_parts)
        page_count += sum(len(part.blocks) for part in parts if part.pages is None)
        return self._instance.staging.can_allocate(page_count)

    def create_offer(
        self,
        request: Request,
        handoff: _native.Handoff,
        tokens: range,
        on_release: Callable[[Offer], None],
        claim_timeout: float = GATEWAY_CLAIM_TIMEOUT,
    ) -> Offer:
        """The layout must have at least one part for `tokens`."""
        layout = self._instance.layout
        digest = self._instance.identifier.compute_digest(request)
        offer = Offer(next(self._offer_ids), request, handoff, digest, on_release)
        page_ranges, groups = layout.split_prompt(tokens.stop, 0, tokens.start), layout.groups
        for index, page_range in enumerate(page_ranges):
            end_token = page_range.end * groups[page_range.group_index].page_tokens
            is_last = page_range is page_ranges[-1]
            offer.unreleased_parts[index] = Part(page_range, end_token, is_last, layout.rank_count)
        self._offers[offer.offer_id] = offer
        prompt = _native.PagedPrompt(handoff, tokens.stop, digest, tokens.start)
        self._next_step.offers.append((offer.offer_id, prompt, claim_timeout))
        return offer

    def retain_parts(
        self,
        offer: Offer,
        blocks: Sequence[Sequence[KVCacheBlock]],
        end_token: float,
        required_step_count: int,
    ) -> None:
        """Queues the parts that end by `end_token`, for when `required_step_count` steps have
        ended. `blocks` has those of each cache group. A history requires `can_stage`."""
        for index, part in offer.unreleased_parts.items():
            if part.blocks or part.end_token > end_token:
                continue
            page_range = part.page_range
            part.blocks = list(blocks[page_range.group_index][page_range.begin : page_range.end])
            assert not any(block.is_null for block in part.blocks), "vLLM has dropped a page"
            self._block_pool.touch(part.blocks)
            self._unpublished_parts[offer.offer_id, index] = required_step_count
            if offer.is_history():
                self._map_pages(part)

    def cancel_offer(self, offer: Offer) -> None:
        if offer.unreleased_parts and not offer.is_cancelled:
            offer.is_cancelled = True
            self._next_step.cancelled_ids.append(offer.offer_id)
            for index in offer.unreleased_parts:
                self._unpublished_parts.pop((offer.offer_id, index), None)

    def check_digest(self, offer: Offer) -> None:
        """Cancels `offer` if the weights or the adapter of its request have been replaced."""
        if self._instance.identifier.compute_digest(offer.request) != offer.content_digest:
            self.cancel_offer(offer)

    def cancel_invalid_offers(self, invalid_block_ids: set[int]) -> None:
        """Another connector has failed to load these blocks, and vLLM will compute them again."""
        for offer in self._offers.values():
            parts = offer.unreleased_parts.values()
            if any(block.block_id in invalid_block_ids for part in parts for block in part.blocks):
                self.cancel_offer(offer)

    def start_step(self) -> PrefillStep:
        self.started_step_count += 1
        for offer in self._offers.values():
            if self._instance.identifier.has_outdated_weights(offer.request):
                self.cancel_offer(offer)
        self._publish_parts()
        step, self._next_step = self._next_step, PrefillStep()
        step.has_offers = self.has_offers()
        return step

    def finish_step(self, released_parts: list[PartId]) -> None:
        self._finished_step_count += 1
        for part_id in released_parts:
            self._handle_release(part_id)

    def _publish_parts(self) -> None:
        staging = self._instance.staging
        for part_id in list(self._unpublished_parts):
            offer = self._offers[part_id[0]]
            self.check_digest(offer)
            if len(self._get_part(part_id).blocks) > staging.capacity:
                self.cancel_offer(offer)
        is_staging_full = False
        for part_id, step_count in list(self._unpublished_parts.items()):
            offer, part = self._offers[part_id[0]], self._get_part(part_id)
            if step_count > self._finished_step_count:
                continue
            if part.pages is None:
                is_staging_full = is_staging_full or not staging.can_allocate(len(part.blocks))
                if is_staging_full:
                    continue
            del self._unpublished_parts[part_id]
            pages = part.pages or self._map_pages(part)
            if offer.is_history():
                self._next_step.cached_publications.append(Publication(part_id, pages, None))
            else:
                attempt_id = AttemptId(offer.handoff.request_id, offer.handoff.attempt)
                ended_attempt = attempt_id if part.is_last else None
                self._next_step.publications.append(Publication(part_id, pages, ended_attempt))

    def _map_pages(self, part: Part) -> PageMapping:
        part.pages = self._instance.staging.map_pages([block.block_id for block in part.blocks])
        return part.pages

    def _handle_release(self, part_id: PartId) -> None:
        offer, part = self._offers[part_id[0]], self._get_part(part_id)
        part.unreleased_rank_count -= 1
        if part.unreleased_rank_count > 0:
            return
        del offer.unreleased_parts[part_id[1]]
        self._block_pool.free_blocks(reversed(part.blocks))
        if part.pages is not None:
            self._instance.staging.free_pages(part.pages)
        if not offer.unreleased_parts:
            del self._offers[offer.offer_id]
            offer.on_release(offer)

    def _get_part(self, part_id: PartId) -> Part:
        return self._offers[part_id[0]].unreleased_parts[part_id[1]]
