# Gated DeltaNet with speculation gave wrong answers

**Found by** a language model that tested the connector, on real engines with a random Qwen3-Next and EAGLE.

**Symptoms.** Beside a long local prefill, 16 of 121 answers went wrong in the middle, and none of 225 in the controls.

**Cause.** In plain vLLM a generating request precedes every unfinished prompt, so it is in every step. The connector
lets a loaded request start behind a prompt, and [such a stream could miss steps](stream-behind-a-local-prefill.md).
vLLM's V1 runner then forgets how many proposals it had accepted, and that count selects the slot with the current
recurrent state. Our only earlier run had no chunked prompt.

**Fix.** The connector refuses recurrent layers with any speculation. Reserving the streams' tokens is not enough:
the reservation is limited to half of a step, and two prompts can fill the rest. The code that forced the draft
model's next token served only this combination, and is removed.

**Test.** `test_recurrent_layers_are_refused`. It replaces the synthetic handoffs of that combination, which passed
because the synthetic engine has no model runner.

**Cost.** Qwen3-Next, Qwen3.5 and similar models run only without speculation. So [the recipes](../recipes.md) that use
both are now refused.
