"""The connector, with a record of the pages that it offers and loads. It reads them from vLLM's own
tensors, so the record does not depend on how the connector addresses them."""

import hashlib
import json
import os

import torch
from vllm.distributed import get_tensor_model_parallel_rank

from kvhandoff.vllm import KvHandoffConnector
from kvhandoff.vllm._messages import OpenLoad, StartLoad


class AuditingConnector(KvHandoffConnector):
    def register_kv_caches(self, kv_caches):
        super().register_kv_caches(kv_caches)
        self.caches = [kv_caches[name] for name in sorted(kv_caches)]
        # The router's request id and the digests so far, by the id of the offer or the load.
        self.transfers = {}
        self.loads = {}

    def build_connector_meta(self, scheduler_output):
        metadata = super().build_connector_meta(scheduler_output)
        metadata.scheduled_request_ids = set(scheduler_output.num_scheduled_tokens)
        return metadata

    def bind_connector_metadata(self, metadata):
        """Records loaded pages just before the model first reads them, and writes the last one."""
        for request_id in self.loads.keys() & metadata.scheduled_request_ids:
            load = self.loads.pop(request_id)
            self.record_pages("loaded", load.load_id, load.pages)
        super().bind_connector_metadata(metadata)

    def wait_for_save(self):
        step = self._get_connector_metadata().step
        opened_loads = [command for command in step.decode if isinstance(command, OpenLoad)]
        for transfer_id, prompt, *_ in [*step.prefill.offers, *opened_loads]:
            self.transfers[transfer_id] = prompt.handoff.request_id, []
        for publication in step.prefill.publications:
            self.record_pages("offered", publication.part_id[0], publication.pages)
        self.loads |= {load.request_id: load for load in step.decode if isinstance(load, StartLoad)}
        super().wait_for_save()

    def get_transfer_results(self, finished_req_ids):
        results = super().get_transfer_results(finished_req_ids)
        for request_id in results.failed_recving:
            del self.loads[request_id]
        return results

    def record_pages(self, action, transfer_id, pages):
        """Each record of a request also has the digests of its earlier ones."""
        request_id, digests = self.transfers[transfer_id]
        for index in pages.cache_indices:
            page = torch.stack([cache[index] for cache in self.caches])
            digests.append(hashlib.sha256(page.view(torch.uint8).numpy()).hexdigest())
        rank = get_tensor_model_parallel_rank()
        record = {"action": action, "request_id": request_id, "rank": rank, "digests": digests}
        with open(os.environ["PAGE_RECORD_FILE"], "a") as file:
            file.write(json.dumps(record) + "\n")
