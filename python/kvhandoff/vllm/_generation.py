"""What only the engine knows about a request, and a gateway needs to move its stream."""

import dataclasses
import hashlib

from vllm.v1.request import Request

from kvhandoff.vllm._identity import RequestIdentifier
from kvhandoff.vllm._parameters import parse_parameters


@dataclasses.dataclass(frozen=True)
class GenerationReport:
    """src/gateway/openai/generation_report.h describes the fields."""

    prompt_token_count: int
    max_tokens: int
    model_digest: str
    is_repeatable: bool
    # The API server's detokenizer and parsers have state that token ids do not restore, and the
    # connector cannot see it.
    is_resumable: bool = False
    resumed_token_count: int = 0
    has_side_effects: bool = False


def create_generation_report(
    request: Request, fingerprint: str, identifier: RequestIdentifier
) -> GenerationReport:
    """Describes `request` with the server's defaults applied."""
    sampling = request.sampling_params
    digest = identifier.compute_weights_digest(request)
    if digest is not None and request.mm_features:
        # An API server lacks the tensors of cached media, and its hashes include the model's path.
        digest = identifier.compute_digest(request).hex()
    model_digest = hashlib.sha256(f"{fingerprint}/{digest}".encode()).hexdigest()
    return GenerationReport(
        prompt_token_count=request.num_prompt_tokens,
        max_tokens=request.max_tokens,
        model_digest="" if digest is None else model_digest,
        is_repeatable=sampling is not None
        and (sampling.temperature == 0 or sampling.seed is not None),
        has_side_effects=parse_parameters(request).has_side_effects,
    )
