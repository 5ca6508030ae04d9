"""The prefill instance's side of the connector, in each worker process."""

from concurrent.futures import Executor, Future

from kvhandoff import Offer, Source, Ticket
from kvhandoff.vllm._messages import PrefillStep, Transfer
from kvhandoff.vllm._pages import DeviceWait, Pages
from kvhandoff.vllm._telemetry import Telemetry


class PrefillWorker:
    """`executor` has one thread, so copies into a reused staging page keep their order."""

    def __init__(
        self, source: Source, rank: int, pages: Pages, executor: Executor, telemetry: Telemetry
    ) -> None:
        self._source = source
        self._rank = rank
        self._pages = pages
        self._executor = executor
        self._telemetry = telemetry
        self._step = PrefillStep()
        self._offers: dict[str, tuple[Offer, Future[None]]] = {}
        # vLLM keeps their blocks until `take_releases` returns them.
        self._finished_request_ids: set[str] = set()

    def start_step(self, step: PrefillStep) -> None:
        self._step = step
        for request_id in step.withdrawn_request_ids:
            offer, _ = self._offers.pop(request_id)
            offer.cancel()
        for attempt_id in step.started_attempts:
            self._telemetry.record_event("prefill_start", attempt_id)

    def finish_step(self) -> None:
        """The copies and checksums run on `executor`, so they overlap with the next step."""
        for request_id, transfer in self._step.offers.items():
            ticket = Ticket.from_json(transfer.tickets[self._rank])
            offer = self._source.create_offer(ticket, self._pages.select_blocks(transfer))
            wait = self._pages.record_device_work()
            publication = self._executor.submit(self._publish_offer, offer, transfer, wait)
            self._offers[request_id] = offer, publication
        self._step = PrefillStep()

    def take_releases(self, finished_request_ids: set[str]) -> set[str]:
        """Returns the finished requests whose pages nothing reads any more, each once."""
        self._finished_request_ids |= finished_request_ids & self._offers.keys()
        released_request_ids = set()
        for request_id in self._finished_request_ids:
            offer, publication = self._offers[request_id]
            if offer.is_done() and publication.done():
                publication.result()  # Raises a device error on the engine's thread.
                released_request_ids.add(request_id)
                del self._offers[request_id]
        self._finished_request_ids -= released_request_ids
        return released_request_ids

    def _publish_offer(self, offer: Offer, transfer: Transfer, wait_for_device: DeviceWait) -> None:
        with offer:
            wait_for_device()
            self._telemetry.record_event("prefill_end", transfer.attempt_id)
            for byte_count in self._pages.copy_to_host(transfer):
                offer.publish(byte_count)
                if offer.is_cancelled():
                    break
