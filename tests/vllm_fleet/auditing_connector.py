"""The connector, with a record of the pages that it offers and loads. It reads them from vLLM's own
tensors, so the record does not depend on how the connector addresses them."""

import hashlib
import json
import os

import torch
from vllm.distributed import get_tensor_model_parallel_rank

from kvhandoff.vllm import KvHandoffConnector


class AuditingConnector(KvHandoffConnector):
    def register_kv_caches(self, kv_caches):
        super().register_kv_caches(kv_caches)
        self.caches = [kv_caches[name] for name in sorted(kv_caches)]
        self.loads = {}

    def wait_for_save(self):
        step = self._get_connector_metadata().step
        for transfer in step.prefill.offers.values() if step.prefill else ():
            self.record_pages("offered", transfer)
        self.loads |= step.decode.loads if step.decode else {}
        super().wait_for_save()

    def get_transfer_results(self, finished_req_ids):
        results = super().get_transfer_results(finished_req_ids)
        for request_id in results.finished_recving - results.failed_recving:
            self.record_pages("loaded", self.loads.pop(request_id))
        return results

    def record_pages(self, action, transfer):
        pages = (
            torch.stack([cache[index] for cache in self.caches]) for index in transfer.page_indices
        )
        record = {
            "action": action,
            "request_id": transfer.attempt_id.request_id,
            "rank": get_tensor_model_parallel_rank(),
            "digests": [
                hashlib.sha256(page.view(torch.uint8).numpy()).hexdigest() for page in pages
            ],
        }
        with open(os.environ["PAGE_RECORD_FILE"], "a") as file:
            file.write(json.dumps(record) + "\n")
