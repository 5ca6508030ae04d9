"""Makes a request's tokens independent of the other rows of the first model runner's batch.

That runner removes each request that a step does not compute, and moves other rows into its index.
The connector causes such removals, and chunks prompts differently from a plain instance.
journal/batch-state.md lists the state of each row. Only vLLM 0.33 can import this module.
"""

import functools
import itertools
from typing import Any

import torch
from vllm.v1.sample import rejection_sampler
from vllm.v1.sample.logits_processor import BatchUpdate
from vllm.v1.sample.thinking_budget_state import ThinkingBudgetStateHolder

# The attribute of vLLM's `CachedRequestState` that has its sampling parameters and their holder.
BUDGET_ATTRIBUTE = "kvhandoff_thinking_budget"


class ThinkingBudgets:
    """Replaces the batch's `ThinkingBudgetStateHolder` by one for each request, which sees a batch
    of only that request and lasts as long as it.

    The shared holder gives a removed row's state to the row that replaces it, and restarts the
    state of a request that returns. With speculation, it forces every end token into row 0 if the
    step has no proposals.
    """

    def __init__(self, runner: Any) -> None:
        self._holders_by_row: dict[int, ThinkingBudgetStateHolder] = {}
        self._runner = runner

    def has_tracked_requests(self) -> bool:
        return bool(self._holders_by_row)

    def sync_batch(self, _update: BatchUpdate) -> None:
        self._holders_by_row.clear()
        for request_id, row in self._runner.input_batch.req_id_to_index.items():
            request = self._runner.requests[request_id]
            if request.sampling_params.thinking_token_budget is not None:
                self._holders_by_row[row] = self._get_or_create_holder(request)

    def update_state(
        self,
        output_token_ids: list[list[int]],
        spec_token_ids: list[list[int]],
        repeat_indices: None = None,
    ) -> None:
        for row, holder in self._holders_by_row.items():
            holder.update_state([output_token_ids[row]], [spec_token_ids[row]])

    def apply_to_logits(
        self, logits: torch.Tensor, predict_bonus_token: bool, spec_token_ids: list[list[int]]
    ) -> torch.Tensor:
        """A step with proposals makes two calls: with `predict_bonus_token` and one row of `logits`
        for each request, and then with one row for each proposed token."""
        has_proposal_rows = not predict_bonus_token and any(spec_token_ids)
        offsets = list(itertools.accumulate(map(len, spec_token_ids), initial=0))
        for row, holder in self._holders_by_row.items():
            proposal = spec_token_ids[row]
            begin, end = offsets[row : row + 2] if has_proposal_rows else (row, row + 1)
            if begin < end:
                is_bonus = predict_bonus_token and bool(proposal)
                holder.apply_to_logits(logits[begin:end], is_bonus, [proposal])
        return logits

    def _get_or_create_holder(self, request: Any) -> ThinkingBudgetStateHolder:
        sampling, holder = getattr(request, BUDGET_ATTRIBUTE, (None, None))
        if sampling is not request.sampling_params:  # Each input of a session has new parameters.
            config, sampling = self._runner.vllm_config, request.sampling_params
            holder = ThinkingBudgetStateHolder(
                config.reasoning_config,
                max_num_seqs=1,
                num_spec_tokens=config.num_speculative_tokens,
                device=self._runner.device,
                is_pin_memory=False,
            )
            row = (0, sampling, request.prompt_token_ids, request.output_token_ids)
            holder.sync_batch(BatchUpdate(batch_size=1, removed=[], added=[row], moved=[]))
            setattr(request, BUDGET_ATTRIBUTE, (sampling, holder))
        return holder


def expand_batch_to_tokens(
    values: torch.Tensor,
    cumulative_counts: torch.Tensor,
    token_count: int,
    replace_from: int = 0,
    replace_to: int = 0,
) -> torch.Tensor:
    """vLLM's CPU kernel writes only an int64 result, so the rejection sampler would read
    uninitialized values of `temperature`, `top_k` and `top_p`."""
    counts = cumulative_counts.diff(prepend=cumulative_counts.new_zeros(1))
    values = values.masked_fill(values == replace_from, replace_to)
    return values.repeat_interleave(counts, output_size=token_count)


def isolate_rows(runner: Any) -> None:
    """Call it before the first step of `runner`, once its `input_batch` is final."""
    batch, sample_tokens = runner.input_batch, runner.sample_tokens

    @functools.wraps(sample_tokens)
    def sample_without_advancing_prefills(*args: Any, **kwargs: Any) -> Any:
        """vLLM samples and discards a token after each chunk of a prompt. It then rewinds the
        request's seeded generator, which crashes it on a CPU."""
        is_discarded, generators = runner.discard_request_mask.np, batch.generators
        hidden = {row: generators.pop(row) for row in list(generators) if is_discarded[row]}
        output = sample_tokens(*args, **kwargs)
        generators.update(hidden)
        return output

    runner.sample_tokens = sample_without_advancing_prefills
    if batch.thinking_budget_state_holder is not None:
        batch.thinking_budget_state_holder = ThinkingBudgets(runner)
    if runner.device.type == "cpu":
        rejection_sampler.expand_batch_to_tokens = expand_batch_to_tokens
