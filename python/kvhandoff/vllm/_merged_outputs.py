"""Keeps the prompt's log probabilities when the API server merges the outputs of a stream."""

import functools

from vllm.outputs import RequestOutput


@functools.cache
def install_merge_hook() -> None:
    """Each of `n` sequences has them only in its first output. If the sequences start in different
    steps, vLLM can merge that output into a later one of another sequence, and drop them."""
    add = RequestOutput.add

    @functools.wraps(add)
    def add_with_prompt_logprobs(
        output: RequestOutput, next_output: RequestOutput, aggregate: bool
    ) -> None:
        add(output, next_output, aggregate)
        output.prompt_logprobs = output.prompt_logprobs or next_output.prompt_logprobs

    RequestOutput.add = add_with_prompt_logprobs
