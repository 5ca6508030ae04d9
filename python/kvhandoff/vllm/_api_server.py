"""Makes the API server of an instance with the connector fail every request that was aborted.

vLLM ends an aborted sequence with an ordinary output, which several of its routes present as
complete. All routes read their outputs from `AsyncLLM.generate`, so the check is there.
"""

import contextlib
import functools
from collections.abc import AsyncGenerator, Callable
from typing import Any

from vllm.config import VllmConfig
from vllm.exceptions import GenerationError, RetryableRequestError
from vllm.outputs import RequestOutput
from vllm.sampling_params import SamplingParams
from vllm.v1.engine.async_llm import AsyncLLM

from kvhandoff.vllm._merged_outputs import install_merge_hook
from kvhandoff.vllm._parameters import get_raw_parameters
from kvhandoff.vllm._phases import install_phase_hooks, reporter, set_current_request
from kvhandoff.vllm._sequence_counts import install_sequence_count_hooks

# With these, the request's own parameters or the model have ended the sequence.
COMPLETE_FINISH_REASONS = ("stop", "length", "repetition")


def check_finish_reasons(output: RequestOutput) -> None:
    """Raises GenerationError if a sequence of `output` has ended for any other reason."""
    for sequence in output.outputs:
        reason = sequence.finish_reason
        if reason == "abort":
            raise RetryableRequestError("The engine aborted the request before its end.")
        if reason is not None and reason not in COMPLETE_FINISH_REASONS:
            raise GenerationError(f"The engine ended the request with finish_reason {reason!r}.")


def add_finish_check(generate: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(generate)
    async def generate_checked_outputs(
        engine: AsyncLLM, prompt: object, sampling_params: SamplingParams, *args: Any, **kwargs: Any
    ) -> AsyncGenerator[RequestOutput]:
        parameters = get_raw_parameters(sampling_params)
        set_current_request(parameters)
        # No client sees a prefill's output. After an abort it has no handoff, so the decode
        # instance prefills, whereas a router would pass an error to its client.
        is_prefill = parameters.get("do_remote_decode") and sampling_params.max_tokens == 1
        # Closing the generator aborts the other sequences of the request.
        outputs = generate(engine, prompt, sampling_params, *args, **kwargs)
        async with contextlib.aclosing(outputs):
            async for output in outputs:
                if not is_prefill:
                    check_finish_reasons(output)
                    # A gateway requires them as proof on /v1/responses, which has no finish
                    # reason. The connector adds none if a stop string has ended the sequence.
                    if output.finished and parameters and output.kv_transfer_params is None:
                        output.kv_transfer_params = {}
                yield output

    return generate_checked_outputs


def has_connector(config: VllmConfig) -> bool:
    if config.kv_transfer_config is None or config.kv_transfer_config.kv_connector is None:
        return False
    from kvhandoff.vllm._configuration import list_connector_classes
    from kvhandoff.vllm._connector import KvHandoffConnector

    classes = list_connector_classes(config.kv_transfer_config)
    return any(issubclass(each, KvHandoffConnector) for each in classes)


@functools.cache
def install_request_hooks() -> None:
    from kvhandoff.vllm._responses_route import install_responses_hooks
    from kvhandoff.vllm._stream_replay import install_replay_hooks

    AsyncLLM.generate = add_finish_check(AsyncLLM.generate)
    install_replay_hooks()
    install_responses_hooks()
    install_phase_hooks()
    install_merge_hook()
    install_sequence_count_hooks()


@functools.cache
def install_api_server_hooks() -> None:
    """Call it before vLLM creates its engine. A process without the connector is not affected."""
    initialize = AsyncLLM.__init__

    @functools.wraps(initialize)
    def initialize_with_hooks(
        engine: AsyncLLM, vllm_config: VllmConfig, *args: Any, **kwargs: Any
    ) -> None:
        if not has_connector(vllm_config):
            initialize(engine, vllm_config, *args, **kwargs)
            return
        from kvhandoff.vllm._replay_digest import describe_sampler, hash_vocabulary

        install_request_hooks()
        describe_sampler(vllm_config)  # It reads the plugins' files, which can change later.
        initialize(engine, vllm_config, *args, **kwargs)
        reporter.client = getattr(engine, "engine_core", None)
        hash_vocabulary(engine.renderer)  # The first stream would block the event loop for it.

    AsyncLLM.__init__ = initialize_with_hooks
