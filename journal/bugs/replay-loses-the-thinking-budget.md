# A replay lost a thinking budget, or forced its end text again

**Found by** language models that tested real vLLM 0.33, in 12 of 12 streams. After a cut in a second reasoning section, `</think>` was never forced.
If the prompt had used up the budget, the end phrase appeared again in the middle of `content`.

**Cause.** The first model runner updates a budget's state after each token. A replay gave it all tokens in one update.

**Fix.** `restore_budget_state` repeats the updates token by token, so the state is that of the first instance by construction. It advances the
scan offset, without which the time would be quadratic. The exception for a cut inside the end text is gone. With speculation the updates depend on
proposals that the records lack, so such a stream is not replayed. The second model runner derives the state from the tokens in each step.

**Test.** `test_replay_budget.py` cuts 108 random sequences after each token, with vLLM's own state class.

**Cost.** With the first model runner and speculation, a sampled stream with a budget cannot move.
