"""The decode instance's side of the connector, in each worker process."""

import logging
import time
from concurrent.futures import Executor, Future
from dataclasses import dataclass

from kvhandoff import FallbackError, Load, Loader, OfferHold, Ticket
from kvhandoff.vllm._messages import DecodeStep, Transfer
from kvhandoff.vllm._pages import DeviceWait, Pages
from kvhandoff.vllm._telemetry import Telemetry

logger = logging.getLogger("vllm.kvhandoff")


@dataclass
class ActiveLoad:
    transfer: Transfer
    ticket: Ticket
    start_time: float
    wait_for_device: DeviceWait
    # None if the ticket has another size than the prompt.
    load: Load | None = None
    device_copy: Future[None] | None = None


class DecodeWorker:
    def __init__(
        self, loader: Loader, rank: int, pages: Pages, executor: Executor, telemetry: Telemetry
    ) -> None:
        self._loader = loader
        self._rank = rank
        self._pages = pages
        self._executor = executor
        self._telemetry = telemetry
        self._step = DecodeStep()
        self._holds: dict[str, OfferHold] = {}
        self._loads: dict[str, ActiveLoad] = {}

    def start_step(self, step: DecodeStep) -> None:
        self._step = step
        for request_id, tickets in step.held_tickets.items():
            self._holds[request_id] = self._loader.hold_offer(Ticket.from_json(tickets[self._rank]))
        for request_id, transfer in step.loads.items():
            self._start_load(request_id, transfer)
        for request_id, tickets in step.declined_tickets.items():
            # A prefill instance of another size has more or fewer tickets than there are ranks.
            for ticket in tickets if self._rank == 0 else ():
                self._loader.release_offer(Ticket.from_json(ticket))
            self._close_hold(request_id)
        for request_id in step.cancelled_request_ids:
            if (active := self._loads.get(request_id)) and active.load:
                active.load.cancel()
        for attempt_id, reason in step.fallbacks if self._rank == 0 else ():
            self._telemetry.record_event("fallback", attempt_id, reason=reason)

    def finish_step(self) -> None:
        for attempt_id, path in self._step.first_tokens if self._rank == 0 else ():
            self._telemetry.record_event("first_token", attempt_id, reason=path)
        self._step = DecodeStep()

    def take_results(self) -> dict[str, bool]:
        """Returns whether each load succeeded, once, when nothing writes its pages any more."""
        results = {}
        for request_id, active in self._loads.items():
            if active.load is not None and not active.load.is_done():
                continue
            if (reason := get_fallback_reason(active.load)) is not None:
                self._record_fallback(active, reason)
                results[request_id] = False
            elif self._poll_device_copy(active):
                byte_count = len(active.transfer.page_indices) * self._pages.host_cache.page_bytes
                duration = time.monotonic() - active.start_time
                self._telemetry.add_sample("loaded_bytes", value=byte_count)
                self._telemetry.add_sample("load_seconds", value=duration)
                results[request_id] = True
        for request_id in results:
            del self._loads[request_id]
            self._close_hold(request_id)
        return results

    def _start_load(self, request_id: str, transfer: Transfer) -> None:
        ticket = Ticket.from_json(transfer.tickets[self._rank])
        active = ActiveLoad(transfer, ticket, time.monotonic(), self._pages.record_device_work())
        self._loads[request_id] = active
        blocks_per_page = self._pages.host_cache.blocks_per_page
        try:
            active.load = self._loader.start_load(
                ticket,
                self._pages.select_blocks(transfer),
                first_block_index=transfer.skipped_page_count * blocks_per_page,
                content_digest=transfer.content_digests[self._rank],
                recompute_time=transfer.recompute_time,
            )
        except ValueError as error:
            logger.error("The ticket of %r does not fit its prompt: %s", request_id, error)
            self._loader.release_offer(ticket)

    def _poll_device_copy(self, active: ActiveLoad) -> bool:
        """Starts the copy of a verified load to the device, and returns whether it is complete."""
        if self._pages.staging_page_count is None:
            return True
        if active.device_copy is None:
            active.device_copy = self._executor.submit(self._copy_to_device, active)
        if active.device_copy.done():
            active.device_copy.result()  # Raises a device error on the engine's thread.
            return True
        return False

    def _copy_to_device(self, active: ActiveLoad) -> None:
        # Work from before the load may still write these pages for their previous request.
        active.wait_for_device()
        self._pages.copy_to_device(active.transfer)

    def _record_fallback(self, active: ActiveLoad, reason: str) -> None:
        if reason != "cancelled":
            attempt_id, pod = active.transfer.attempt_id, active.ticket.pod
            logger.warning("Computing %r locally: %s from %r", attempt_id.request_id, reason, pod)
            self._telemetry.record_event("fallback", attempt_id, reason=reason, pod=pod)

    def _close_hold(self, request_id: str) -> None:
        if hold := self._holds.pop(request_id, None):
            hold.close()


def get_fallback_reason(load: Load | None) -> str | None:
    if load is None:
        return "content_mismatch"
    try:
        load.wait()
    except FallbackError as error:
        return error.reason
    return None
