"""After a replay, the first model runner forces the end of the reasoning at the same tokens."""

import itertools
import random
from types import SimpleNamespace

import pytest
import torch
from vllm.sampling_params import SamplingParams

first_model_runner = pytest.importorskip(
    "kvhandoff.vllm._first_model_runner",
    reason="vLLM 0.36 has only the second model runner",
    exc_type=ImportError,
)

TOKEN_COUNT = 24
VOCABULARY_SIZE = 8


def generate_tokens(markers, prompt, budget, unforced_ids, replayed_ids=()):
    """Returns `unforced_ids`, with the tokens that the budget forces after `replayed_ids`."""
    start_ids, end_ids = markers
    request = SimpleNamespace(
        sampling_params=SamplingParams(thinking_token_budget=budget),
        prompt_token_ids=prompt,
        output_token_ids=list(replayed_ids),
    )
    reasoning = SimpleNamespace(
        reasoning_start_token_ids=start_ids, reasoning_end_token_ids=end_ids
    )
    runner = SimpleNamespace(
        vllm_config=SimpleNamespace(reasoning_config=reasoning, num_speculative_tokens=0),
        device=torch.device("cpu"),
        num_spec_tokens=0,
        input_batch=SimpleNamespace(req_id_to_index={"id": 0}),
        requests={"id": request},
    )
    budgets = first_model_runner.ThinkingBudgets(runner)
    budgets.sync_batch(None)
    for token_id in unforced_ids[len(replayed_ids) :]:
        logits = torch.eye(VOCABULARY_SIZE)[[token_id]]
        budgets.update_state([request.output_token_ids], [[]])
        request.output_token_ids.append(int(budgets.apply_to_logits(logits, False, [[]]).argmax()))
    return request.output_token_ids


@pytest.mark.parametrize("markers", [([1], [2]), ([1], [3, 4, 2]), ([5, 1], [5, 2])], ids=str)
def test_replay_of_any_prefix_continues_as_the_first_instance(markers):
    generator, (start_ids, end_ids) = random.Random(1), markers
    prompts = [[0], [0, *start_ids], [*start_ids, 0], [*start_ids, 0, *end_ids]]
    forced_count = 0
    for prompt, budget, _ in itertools.product(prompts, (0, 1, 4), range(3)):
        parts = generator.choices([start_ids, end_ids, [0], [7]], [2, 1, 6, 6], k=TOKEN_COUNT)
        unforced_ids = list(itertools.chain(*parts))[:TOKEN_COUNT]
        expected_ids = generate_tokens(markers, prompt, budget, unforced_ids)
        forced_count += expected_ids != unforced_ids
        for count in range(1, TOKEN_COUNT):
            token_ids = generate_tokens(markers, prompt, budget, unforced_ids, expected_ids[:count])
            assert token_ids == expected_ids, (prompt, budget, count)
    assert forced_count > 25
