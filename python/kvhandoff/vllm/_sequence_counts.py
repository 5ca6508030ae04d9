"""Makes the API server state in each request of a dispatch how many sequences the dispatch has.

The engine core gets each sample and each prompt of a batch as a separate request with `n` 1,
possibly in different steps. Its decode agent has to admit all of them when the first one arrives.
"""

import functools
from collections.abc import Callable
from typing import Any

from vllm.sampling_params import SamplingParams
from vllm.v1.engine.async_llm import AsyncLLM

from kvhandoff.vllm._parameters import get_raw_parameters, is_gateway_dispatch


def add_sample_count(generate: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(generate)
    def generate_with_sample_count(
        engine: AsyncLLM, prompt: object, sampling_params: SamplingParams, *args: Any, **kwargs: Any
    ) -> Any:
        parameters = get_raw_parameters(sampling_params)
        if sampling_params.n > 1 and is_gateway_dispatch(parameters):
            parameters["sample_count"] = sampling_params.n
        return generate(engine, prompt, sampling_params, *args, **kwargs)

    return generate_with_sample_count


def add_batch_size(render_request: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(render_request)
    async def render_with_batch_size(handler: Any, request: Any, *args: Any, **kwargs: Any) -> Any:
        prompts = await render_request(handler, request, *args, **kwargs)  # Or an error response.
        parameters = request.kv_transfer_params or {}
        if isinstance(prompts, list) and len(prompts) > 1 and is_gateway_dispatch(parameters):
            parameters["batch_prompt_count"] = len(prompts)
            parameters["batch_token_count"] = sum(map(handler._extract_prompt_len, prompts))
        return prompts

    return render_with_batch_size


def install_sequence_count_hooks() -> None:
    from vllm.entrypoints.openai.completion.serving import OpenAIServingCompletion

    AsyncLLM.generate = add_sample_count(AsyncLLM.generate)
    handler = OpenAIServingCompletion
    handler.render_completion_request = add_batch_size(handler.render_completion_request)
