# A request got another client's `thinking_token_budget`

**Found by** a language model that tested moved streams on vLLM 0.33.

**Symptoms.** Greedy requests without a budget had a forced `</think>`, with status 200: 15 of 36 after one pause of 0.8 s, and 49 of 653
without a fault on `kv_both` instances.

**Cause.** The first model runner keeps budgets by row. If a row without one moves into a removed row's index, it inherits that state.
A plain instance seldom removes a request inside its reasoning. We do so for a cancelled hedge, a prefill request and a paused prefill.
Reading that class showed two more defects: a row that returns to the batch restarts its state from the prompt, and with speculation,
the discarded token of a prompt's chunk counts as the first forced one.

**Fix.** `ThinkingBudgets` gives each request a holder of its own, which sees a batch of one row and lasts as long as the request.
It is hidden from the sampler until the prompt is computed.
[batch-state.md](../batch-state.md) has the alternatives.

**Tests.** `test_removed_row_leaves_no_state`, `test_prompts_of_several_steps` and `test_row_keeps_its_state_outside_the_batch` in tests/connector/test_batch_rows.py.

**Cost.** A few Python calls in each step for each request with a budget.
