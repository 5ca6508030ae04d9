"""The `kv_transfer_params` of requests."""

import logging
from typing import Annotated, Any

from pydantic import BaseModel, Field, ValidationError
from vllm.sampling_params import SamplingParams
from vllm.v1.request import Request

logger = logging.getLogger("vllm.kvhandoff")

# kDispatchParameter in kvhandoff/agent/agent.h
DISPATCH_PARAMETER = "kvhandoff"
MAX_DISPATCH_LENGTH = 1 << 20
# kMaxRequestIdBytes in kvhandoff/ticket.h
MAX_REQUEST_ID_BYTES = 256
# The product of two such counts fits an agent's 64-bit integers.
Count = Annotated[int, Field(ge=1, lt=1 << 28)]


class TransferParameters(BaseModel):
    """Other keys are ignored: routers add those of other connectors."""

    do_remote_decode: bool | None = None
    do_remote_prefill: bool | None = None
    request_id: str | None = None
    dispatch: Annotated[str, Field(alias=DISPATCH_PARAMETER, max_length=MAX_DISPATCH_LENGTH)] = ""
    # The gateway sends this prefill request for another router.
    is_proxied: bool = False
    # The API server sets it if it can run tools for this request.
    has_side_effects: bool = False
    # The API server sets it to the output that the request's stream had on another instance.
    replayed_token_ids: list[int] | None = None
    # The API server sets them if the dispatch has several sequences: `n`, and for a batch the
    # number of prompts and the sum of their lengths.
    sample_count: Count = 1
    batch_prompt_count: Count = 1
    batch_token_count: Count = 1

    def is_from_gateway(self) -> bool:
        """Another router has no dispatch but the one that a prefill instance returned."""
        return bool(self.dispatch) and not self.do_remote_prefill

    def allows_replay(self) -> bool:
        return self.is_from_gateway() and not self.do_remote_decode and not self.has_side_effects

    def count_siblings(self) -> int:
        """Returns the number of other sequences with this dispatch."""
        return self.sample_count * self.batch_prompt_count - 1

    def get_event_request_id(self, request: Request) -> str:
        encoded = (self.request_id or request.request_id).encode(errors="replace")
        return encoded[:MAX_REQUEST_ID_BYTES].decode(errors="ignore")


def get_raw_parameters(sampling_params: SamplingParams) -> dict[str, Any]:
    """For the API server. A change of a result that is not empty reaches the connector."""
    parameters = (sampling_params.extra_args or {}).get("kv_transfer_params")
    return parameters if isinstance(parameters, dict) else {}


def is_gateway_dispatch(parameters: dict[str, Any]) -> bool:
    """`parameters` is a result of `get_raw_parameters`."""
    try:
        return TransferParameters.model_validate(parameters).is_from_gateway()
    except ValidationError:
        return False


def parse_parameters(request: Request) -> TransferParameters:
    """Returns the defaults for invalid parameters, so that `request` is served locally."""
    try:
        return TransferParameters.model_validate(request.kv_transfer_params or {})
    except ValidationError as error:
        # The values may hold a handoff's key, which stays out of logs.
        problems = [(problem["loc"], problem["msg"]) for problem in error.errors()[:3]]
        logger.warning("Ignoring kv_transfer_params of %r: %r", request.request_id, problems)
        return TransferParameters()
