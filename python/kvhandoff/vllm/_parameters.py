"""The `kv_transfer_params` of requests and responses."""

import logging
from typing import Annotated

from pydantic import BaseModel, Field, ValidationError
from vllm.v1.request import Request

from kvhandoff.vllm._messages import AttemptId

logger = logging.getLogger("vllm.kvhandoff")

# kMaxRequestIdBytes in kvhandoff/ticket.h
MAX_REQUEST_ID_BYTES = 256


class TransferParameters(BaseModel):
    """Other keys are ignored: routers add those of other connectors."""

    do_remote_decode: bool | None = None
    do_remote_prefill: bool | None = None
    request_id: str | None = None
    attempt: Annotated[int, Field(ge=0, lt=2**32)] = 1
    # The JSON of one ticket for each rank.
    tickets: list[str] = []
    # How long the decode instance would take to compute the whole prompt.
    recompute_ms: Annotated[float, Field(ge=0, le=86_400_000)] | None = None
    # For the router: the prefill instance's prefix hit.
    cached_token_count: int = 0

    def get_attempt_id(self, request: Request) -> AttemptId:
        encoded = (self.request_id or request.request_id).encode(errors="replace")
        return AttemptId(encoded[:MAX_REQUEST_ID_BYTES].decode(errors="ignore"), self.attempt)


def parse_parameters(request: Request) -> TransferParameters | None:
    """Returns None if `request` has no parameters or invalid ones. It is then served locally."""
    if not request.kv_transfer_params:
        return None
    try:
        return TransferParameters.model_validate(request.kv_transfer_params)
    except ValidationError as error:
        # The values may be tickets, which stay out of logs.
        problems = [(problem["loc"], problem["msg"]) for problem in error.errors()[:3]]
        logger.warning("Ignoring kv_transfer_params of %r: %r", request.request_id, problems)
        return None
