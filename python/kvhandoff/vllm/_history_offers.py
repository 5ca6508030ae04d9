"""Offers ranges of the prefix cache to prefill instances, for an agent of either role.

The pages are those of vLLM's own lookup for the request. So they are exactly the ones that this
instance would use for that prompt: whole pages of final tokens, with its salt, adapter and media.
"""

from vllm.v1.request import Request

from kvhandoff import _native
from kvhandoff._native import CommandKind
from kvhandoff.vllm._offers import Offer, OfferTable
from kvhandoff.vllm._scheduler import Entry, Instance

HISTORY_OFFER_COMMANDS = (CommandKind.OFFER_HISTORY, CommandKind.CANCEL_OFFER)


class HistoryOffers:
    def __init__(self, instance: Instance, table: OfferTable, agent: _native.Agent) -> None:
        self._instance = instance
        self._table = table
        self._agent = agent
        # By the agent's `offer_id`.
        self._offers: dict[int, Offer] = {}

    def run_command(self, command: _native.Command, entry: Entry | None) -> None:
        """Takes one of `HISTORY_OFFER_COMMANDS`. `entry` is None if its request has ended."""
        if command.kind == CommandKind.CANCEL_OFFER:
            if offer := self._offers.get(command.offer_id):
                self._table.cancel_offer(offer)
        elif entry and (offer := self._create_offer(command, entry.request)):
            self._offers[command.offer_id] = offer
        else:
            self._agent.finish_offer(command.offer_id, False)

    def _create_offer(self, command: _native.Command, request: Request) -> Offer | None:
        """Returns None if the pages are evicted, or the staging memory has no room for them."""
        instance, table, offer_id = self._instance, self._table, command.offer_id
        tokens = instance.get_transferred_tokens(request, command.handoff)
        cached_blocks, cached_token_count, *_ = instance.cache_manager.get_computed_blocks(request)
        page_count = instance.layout.count_pages(tokens.stop, tokens.start)
        if not tokens or cached_token_count < tokens.stop or not table.can_stage(page_count):
            return None
        # Held until all parts are released. Freeing them together keeps vLLM's eviction order, in
        # which a prefix outlasts its continuations.
        [blocks] = cached_blocks.blocks
        instance.cache_manager.block_pool.touch(blocks)

        def finish_offer(offer: Offer) -> None:
            instance.cache_manager.block_pool.free_blocks(reversed(blocks))
            del self._offers[offer_id]
            self._agent.finish_offer(offer_id, not offer.is_cancelled)

        offer = table.create_offer(request, command.handoff, tokens, finish_offer)
        # vLLM caches a page when it schedules the step that writes it. The workers run that step
        # before they publish, but it may read an adapter's files, which are checked after it.
        required_step_count = table.started_step_count if request.lora_request else 0
        table.retain_parts(offer, [blocks], tokens.stop, required_step_count)
        return offer
