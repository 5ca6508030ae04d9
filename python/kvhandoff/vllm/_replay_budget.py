"""Restores the state of `thinking_token_budget` for a replay with vLLM's first model runner.

The second model runner derives that state from the request's tokens in each step.
"""

from typing import Any


def restore_budget_state(holder: Any, output_token_ids: list[int]) -> None:
    """Gives a new `ThinkingBudgetStateHolder` of one row the updates with which `output_token_ids`
    were sampled without speculation. One update with all of them would miss section boundaries."""
    marker_length = max(len(holder.think_start_token_ids), len(holder.think_end_token_ids))
    state = holder._state[0]
    prefix: list[int] = []
    for token_id in output_token_ids:
        # The previous updates have found any earlier marker. Each would scan the whole prefix.
        state["scan_offset"] = max(state["scan_offset"], len(prefix) - marker_length)
        holder.update_state([prefix], [[]])
        prefix.append(token_id)
