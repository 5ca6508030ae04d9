# Draft models

## Problem

25 of 49 published vLLM recipes speculate with a draft model, and the connector refused them. A draft
model's layers are further layers of the cache, so lifting the refusal gives right answers at once. That
proves nothing: the target verifies every proposal, so wrong draft state costs only speed.

## The check

With random weights, a draft model would almost never be accepted. Our test models produce only three
tokens, so it often is, and the number of accepted proposals is a checksum of its state. For six prompts
with 64 output tokens each:

| Method | Local prefill, and equally a handoff | A handoff with the draft layer zeroed |
|---|---|---|
| EAGLE | 15, 29, 28, 19, 17, 12 | 22, 27, 29, 30, 17, 15 |
| EAGLE3, staged | 23, 23, 19, 16, 18, 29 | 29, 25, 15, 31, 21, 36 |
| MTP | 22, 21, 27, 5, 7, 17 | 21, 30, 28, 23, 10, 19 |
| DFlash, staged | 10, 22, 11, 1, 21, 4 | 19, 12, 11, 10, 12, 20 |
| A separate draft model | 22, 18, 22, 16, 20, 44 | 13, 16, 17, 9, 21, 5 |

## State that depends on sampled tokens

The draft state at position i is computed from token i + 1, and with L modules of MTP from L tokens.
The two instances may sample different tokens, so the last L positions must not be used.

- With one module, vLLM recomputes the last prompt token anyway.
- With several, we transfer L tokens fewer. Loading everything and rewinding the request would also work,
  but needs a write to the scheduler's state, and gives a sliding window the wrong pages.
- With recurrent state, the prefill instance drops the last prompt token. Its draft model would then read
  a sampled token in place of that one, so we allow only that token to be sampled. A request with
  structured output, `bad_words` or `min_tokens` could forbid it, and keeps one inexact position.
  Several modules would need several such tokens, so that combination is refused.

DFlash and DSpark compute their state from the target's hidden states alone, so it depends on no later
token. DSpark runs only on vLLM's V2 model runner, which needs Triton, so it has only the scheduler's tests.

A step allocates slots for proposals. They are never transferred, but admission reserves them.

## Dummy steps write the draft cache

With experts and data parallelism, the check failed although all answers were right: 31, 44 and 25
proposals were accepted after local prefill, but 28, 41 and 31 after a handoff. In a dummy step, the draft
model of vLLM's V1 model runner writes to the slots of its previous step. A rank runs dummy steps while
it loads, and the previous request's last block is then often a block of that load. The connector now
clears those slots after each step, and the counts are equal.

## Recurrent layers on real engines

The deployment tests cannot run this combination with vLLM 0.33 on a CPU.

- With Gated DeltaNet and EAGLE, the prefill instance's kernel raised an error in a step of one token. Six
  prompts without such a step gave the text of local prefill, with log probabilities within 0.043 in
  bfloat16. The accepted counts were 6, 5, 6, 6, 8, 5 locally and 6, 5, 8, 6, 8, 3 after a handoff. We
  suspect rounding, but have not shown it.
- With Mamba-2 and EAGLE, log probabilities differed by 1.8 to 4.2, also between two local prefills. So we
  cannot check a handoff, and refuse the combination.

## Wrong guess

We expected the fingerprint to be ready, because it already covered draft models. But vLLM writes the
instance's `max_model_len` into the draft's configuration, twice for EAGLE. With unequal lengths on the two
sides, every handoff was rejected. The fingerprint now ignores that key of a draft model.
