"""Makes a request's tokens independent of the other rows of the first model runner's batch.

That runner removes each request that a step does not compute, and moves other rows into its index.
The connector causes such removals, and chunks prompts differently from a plain instance.
journal/batch-state.md lists the state of each row. Only vLLM 0.33 can import this module.
"""

import functools
import itertools
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import torch
from vllm.v1.sample import rejection_sampler
from vllm.v1.sample.logits_processor import BatchUpdate
from vllm.v1.sample.ops import topk_topp_sampler
from vllm.v1.sample.thinking_budget_state import ThinkingBudgetStateHolder

from kvhandoff.vllm._replay_budget import restore_budget_state

# The attribute of vLLM's `CachedRequestState` that has its sampling parameters and their holder.
BUDGET_ATTRIBUTE = "kvhandoff_thinking_budget"


class ThinkingBudgets:
    """Replaces the batch's `ThinkingBudgetStateHolder` by one for each request, which sees a batch
    of only that request and lasts as long as it.

    The shared holder gives a removed row's state to the row that replaces it, and restarts the
    state of a request that returns.
    """

    def __init__(self, runner: Any) -> None:
        self.holders_by_row: dict[int, ThinkingBudgetStateHolder] = {}
        self._runner = runner

    def has_tracked_requests(self) -> bool:
        return bool(self.holders_by_row)

    def sync_batch(self, _update: BatchUpdate) -> None:
        self.holders_by_row.clear()
        for request_id, row in self._runner.input_batch.req_id_to_index.items():
            request = self._runner.requests[request_id]
            if request.sampling_params.thinking_token_budget is not None:
                self.holders_by_row[row] = self._get_or_create_holder(request)

    def update_state(
        self,
        output_token_ids: list[list[int]],
        spec_token_ids: list[list[int]],
        repeat_indices: None = None,
    ) -> None:
        for row, holder in self.holders_by_row.items():
            holder.update_state([output_token_ids[row]], [spec_token_ids[row]])

    def apply_to_logits(
        self, logits: torch.Tensor, predict_bonus_token: bool, spec_token_ids: list[list[int]]
    ) -> torch.Tensor:
        """With speculation, each step makes two calls: with `predict_bonus_token` and one row of
        `logits` for each request, and then with one row for each proposed token."""
        has_proposal_rows = not predict_bonus_token and self._runner.num_spec_tokens > 0
        offsets = list(itertools.accumulate(map(len, spec_token_ids), initial=0))
        for row, holder in self.holders_by_row.items():
            begin, end = offsets[row : row + 2] if has_proposal_rows else (row, row + 1)
            holder.apply_to_logits(logits[begin:end], predict_bonus_token, [spec_token_ids[row]])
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
            restore_budget_state(holder, request.output_token_ids)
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


def apply_top_k_top_p(logits: torch.Tensor, *args: Any) -> torch.Tensor:
    """Without Triton, `top_k` would crash the engine in a step that has no proposals."""
    return topk_topp_sampler.apply_top_k_top_p(logits, *args) if len(logits) else logits


@contextmanager
def hide_rows(states_by_row: dict[int, Any], is_hidden: Sequence[bool]) -> Iterator[None]:
    hidden_states = {row: states_by_row.pop(row) for row in list(states_by_row) if is_hidden[row]}
    yield
    states_by_row.update(hidden_states)


def isolate_rows(runner: Any) -> None:
    """Call it before the first step of `runner`, once its `input_batch` is final."""
    batch, budgets, sample_tokens = (
        runner.input_batch,
        ThinkingBudgets(runner),
        runner.sample_tokens,
    )

    @functools.wraps(sample_tokens)
    def sample_without_advancing_prefills(*args: Any, **kwargs: Any) -> Any:
        """vLLM samples and discards a token after each chunk of a prompt. With speculation, a
        budget would count that as its first forced token. vLLM also rewinds the request's seeded
        generator, which crashes it on a CPU."""
        mask = runner.discard_request_mask.np
        with hide_rows(batch.generators, mask), hide_rows(budgets.holders_by_row, mask):
            return sample_tokens(*args, **kwargs)

    runner.sample_tokens = sample_without_advancing_prefills
    if batch.thinking_budget_state_holder is not None:
        batch.thinking_budget_state_holder = budgets
    if runner.device.type == "cpu":
        rejection_sampler.expand_batch_to_tokens = expand_batch_to_tokens
        rejection_sampler.apply_top_k_top_p = apply_top_k_top_p
