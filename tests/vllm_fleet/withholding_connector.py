"""The connector, with a switch that stops each load of a history after its first part."""

import os
from pathlib import Path

from kvhandoff.vllm import KvHandoffConnector


class WithholdingConnector(KvHandoffConnector):
    def bind_connector_metadata(self, metadata):
        publications = metadata.step.prefill.cached_publications
        if publications and Path(os.environ["WITHHOLDING_FILE"]).exists():
            del publications[1:]
        super().bind_connector_metadata(metadata)
