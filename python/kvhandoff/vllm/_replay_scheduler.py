"""Gives a new request the output tokens that its stream had on another instance.

vLLM then treats it like a preempted request: it computes those tokens as it does a prompt, and
derives penalties, limits and the state of a grammar from them. It returns only further tokens.
_stream_replay.py has the part in the API server.
"""

import functools
import logging
from dataclasses import dataclass
from typing import Any

from vllm.config import VllmConfig
from vllm.sampling_params import SamplingParams, SamplingType
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request

from kvhandoff.vllm._parameters import TransferParameters
from kvhandoff.vllm._scheduler_control import SchedulerControl

logger = logging.getLogger("vllm.kvhandoff")

# An agent measures a chunk with this request id, and counts it towards no prompt.
NO_AGENT_ID = 0
LOSSLESS_METHODS = ("standard", "block")


def uses_first_model_runner(config: VllmConfig) -> bool:
    return not getattr(config, "use_v2_model_runner", True)  # vLLM 0.36 has only the second one.


def has_stateless_sampler(config: VllmConfig) -> bool:
    """Whether a seeded token depends only on its logits, the seed and its position.

    The first model runner would restart the request's random generator. With speculation, a token
    also depends on whether it was proposed, and the first one after a replay is not.
    """
    return not uses_first_model_runner(config) and config.speculative_config is None


def has_exact_speculation(config: VllmConfig, sampling: SamplingParams) -> bool:
    """Whether the distribution of each token is independent of the earlier proposals."""
    if (speculation := config.speculative_config) is None:
        return True
    # The first model runner advances a budget's state by each step's proposals.
    has_budget_state = sampling.thinking_token_budget is not None and uses_first_model_runner(
        config
    )
    return speculation.rejection_sample_method in LOSSLESS_METHODS and not has_budget_state


def can_restore_output(config: VllmConfig, sampling: SamplingParams) -> bool:
    """Whether output tokens are all of a request's state in the engine core and the workers."""
    return (
        (sampling.sampling_type != SamplingType.RANDOM_SEED or has_stateless_sampler(config))
        and has_exact_speculation(config, sampling)
        # vLLM's scheduler fails an assertion if a step that samples nothing returns these.
        and sampling.prompt_logprobs is None
        and sampling.prompt_logprob_token_ids is None
        # vLLM would schedule such a request although the connector defers it.
        and not sampling.skip_reading_prefix_cache
        and sampling.trace_decode_token_ids is None
        and not config.aux_output_config.enabled
        and not config.model_config.is_diffusion
    )


@dataclass
class Replay:
    token_ids: list[int]
    is_restored: bool = False
    has_failed: bool = False


class ReplayScheduler:
    """The part in the engine core."""

    def __init__(self, config: VllmConfig, scheduler: SchedulerControl) -> None:
        self._config = config
        self._scheduler = scheduler
        self._replays: dict[str, Replay] = {}

    def add_request(self, request: Request, parameters: TransferParameters) -> None:
        if not parameters.replayed_token_ids or not parameters.allows_replay():
            return
        self._replays[request.request_id] = Replay(parameters.replayed_token_ids)
        if problem := self._find_problem(request, parameters.replayed_token_ids):
            self.fail_replay(request, problem)

    def fail_replay(self, request: Request, problem: str) -> None:
        """Ends `request` with an error if it has replayed tokens."""
        if replay := self._replays.get(request.request_id):
            logger.warning("Cannot replay %r: %s", request.request_id, problem)
            replay.has_failed = True
            self._scheduler.fail_request(request)

    def remove_request(self, request: Request) -> None:
        self._replays.pop(request.request_id, None)

    def count_tokens(self, request: Request) -> int:
        replay = self._replays.get(request.request_id)
        return len(replay.token_ids) if replay else 0

    def has_new_output(self, request: Request) -> bool:
        return bool(request.num_output_tokens > self.count_tokens(request))

    def try_restore_output(self, request: Request) -> bool:
        """Returns whether vLLM may schedule `request`. Call it once the grammar is compiled."""
        replay = self._replays.get(request.request_id)
        if replay is None:
            return True
        if not replay.is_restored and not replay.has_failed:
            replay.is_restored = True
            # With these statistics, vLLM asserts that a prefix hit does not exceed the prompt.
            request.take_prefill_stats()
            if not self._scheduler.append_output(request, replay.token_ids):
                self.fail_replay(request, "the request's grammar rejects a token")
        return not replay.has_failed

    def list_chunks(self, output: SchedulerOutput) -> list[tuple[int, int, int]]:
        """Returns the replayed tokens that the step `output` computes, as chunks for an agent."""
        chunks = []
        for request_id, replay in self._replays.items():
            if token_count := output.num_scheduled_tokens.get(request_id):
                request = self._scheduler.get_request(request_id)
                begin = max(request.num_computed_tokens, request.num_prompt_tokens)
                end = request.num_prompt_tokens + len(replay.token_ids)
                end = min(request.num_computed_tokens + token_count, end)
                if begin < end:
                    chunks.append((NO_AGENT_ID, begin, end))
        return chunks

    def get_new_outputs(self, output: SchedulerOutput) -> dict[str, list[int]]:
        """Returns the output tokens of the requests that the workers get with this step."""
        return {
            each.req_id: replay.token_ids
            for each in output.scheduled_new_reqs
            if (replay := self._replays.get(each.req_id)) and replay.is_restored
        }

    def _find_problem(self, request: Request, token_ids: list[int]) -> str | None:
        model_config, sampling = self._config.model_config, request.sampling_params
        if min(token_ids) < 0 or max(token_ids) >= model_config.get_vocab_size():
            return "a token id is outside the vocabulary"
        limit = min(request.max_tokens, model_config.max_model_len - request.num_prompt_tokens)
        if len(token_ids) >= limit:
            return f"{len(token_ids)} tokens leave nothing of the limit of {limit}"
        if not can_restore_output(self._config, sampling):
            return "the sampling parameters or the engine's flags exclude a replay"
        return None


# The result of `ReplayScheduler.get_new_outputs` for the current step of this worker process.
new_outputs: dict[str, list[int]] = {}


def set_new_outputs(outputs: dict[str, list[int]]) -> None:
    new_outputs.clear()
    new_outputs.update(outputs)


@functools.cache
def install_model_runner_hook() -> None:
    """The first model runner starts each request without output. The second needs no hook."""
    from vllm.v1.worker.gpu_input_batch import InputBatch

    add_request = InputBatch.add_request

    @functools.wraps(add_request)
    def add_request_with_output(batch: InputBatch, request: Any) -> Any:
        request.output_token_ids.extend(new_outputs.pop(request.req_id, ()))
        return add_request(batch, request)

    InputBatch.add_request = add_request_with_output
