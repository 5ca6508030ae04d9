"""A second child of MultiConnector, which overwrites one block of a request after its load.

A request with `"vllm_xargs": {"save_block": INDEX}` supplies the block's contents, and a later one
with `"vllm_xargs": {"replace_block": INDEX}` receives them.
"""

from dataclasses import dataclass

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorMetadata,
)


@dataclass
class BlockActions(KVConnectorMetadata):
    block_ids: dict[str, int]


class BlockReplacingConnector(KVConnectorBase_V1):
    def build_connector_meta(self, scheduler_output):
        return BlockActions(
            {
                action: request.block_ids[0][index]
                for request in scheduler_output.scheduled_new_reqs
                for action, index in (request.sampling_params.extra_args or {}).items()
                if action in ("save_block", "replace_block")
            }
        )

    def register_kv_caches(self, kv_caches):
        self._caches = list(kv_caches.values())

    def bind_connector_metadata(self, connector_metadata):
        for action, block_id in connector_metadata.block_ids.items():
            if action == "save_block":
                self._saved_pages = [cache[block_id].clone() for cache in self._caches]
            else:
                for cache, page in zip(self._caches, self._saved_pages, strict=True):
                    cache[block_id] = page

    def get_num_new_matched_tokens(self, request, num_computed_tokens):
        return 0, False

    def _ignore_call(self, *arguments, **options):
        pass

    update_state_after_alloc = start_load_kv = wait_for_layer_load = _ignore_call
    save_kv_layer = wait_for_save = _ignore_call
