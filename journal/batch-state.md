# What the connector does to vLLM's batch

## Problem

Four wrong answers had one kind of cause: the connector puts vLLM's batch into states that a plain instance seldom reaches, and state that
vLLM keeps for each row did not survive them. The bugs are [another request's budget](bugs/budget-of-another-request.md),
[a skipped stream](bugs/stream-left-out-of-a-step.md) and [the padded first step](bugs/padded-first-step.md), which had two symptoms.
The rule is now that a request has the answer that it has alone on a plain instance.

## The states

| State | How the connector causes it | Test in tests/connector/test_batch_rows.py |
|---|---|---|
| A row ends inside its reasoning | A prefill request has `max_tokens` 1 | `test_removed_row_leaves_no_state[one_token]` |
| A row is cancelled | The loser of a hedge, a move, an agent's abort | `test_removed_row_leaves_no_state[cancelled]` |
| A prompt has other chunks | `reserve_step_tokens`, `limit_chunks` | `test_prompts_of_several_steps` |
| A prefill leaves the batch and returns | `PrefillOrder` pauses it | `test_row_keeps_its_state_outside_the_batch[paused_prefill]` |
| A stream misses a step | It started behind prefills, which is now prevented. With asynchronous scheduling, a consumer's full cache also ends a step early, because frees are deferred | `...[skipped_stream]`, and test_stream_steps.py |
| A row is preempted | Loads and offers hold blocks | `test_preempted_rows_keep_their_state` |
| A row starts with one token left | A load, or a prefix hit on pages of an earlier load | `test_loaded_rows`, and test_stream_steps.py |
| A row starts with output | A replay | [stream-replay.md](stream-replay.md) |

Each test sends one request for each holder below through vLLM's scheduler, `_update_states`, batch and samplers, with and without
speculation. Only the compiled kernels and the model are replaced.

## The holders of the first model runner (0.33)

It removes every request that a step does not compute, fills the gaps with the last rows, and swaps rows for the attention backend.

| Holder | Key | Result |
|---|---|---|
| `ThinkingBudgetStateHolder` | row | **Wrong** after a move into a gap, after a return, and with speculation after a discarded chunk. Replaced |
| Seeded generators | request, and row | They survive. **Rewinding** after a chunk **crashed** a CPU. Unfinished prompts now draw nothing |
| `temperature`, `top_k`, `top_p` | row | They survive. On a CPU, **their copies for proposals were uninitialized**, and **`top_k` crashed** a step without proposals. Replaced |
| Penalties, `allowed_token_ids`, `bad_words`, token ids | row | Moved or rebuilt from the request |
| The processors of `min_p`, `logit_bias` and `min_tokens` | row | Moved, or rebuilt from the request's output |
| Log probabilities, prompt log probabilities, M-RoPE positions, encoder outputs | request | Not affected. The first two are in the differential test; the others by reading |
| Adapter ids, prompt embeddings, block tables | row | Moved with the row, by reading |
| Proposals and their probabilities | request | The scheduler keeps proposals over a missed step, and drops them at a preemption |
| Accepted token counts of recurrent layers | row | Reset by a return. Speculation with recurrent layers was already refused |
| A custom logits processor | row | It gets vLLM's documented updates. One that counts its calls also depends on the chunks on a plain instance |
| A grammar | request, in the engine core | Not affected |

## The holders of the second model runner (0.33 and 0.36)

A request keeps its slot until it ends or is preempted, whether or not a step computes it, and no slot moves. So only the reuse of a slot
could leak state. By reading 0.36's classes for the GPU and the CPU, `add_request` overwrites or disables each of these: token ids and
proposals, sampling parameters and seeds, penalties, biases and `min_tokens`, bad words, the budget's marker cache, `logprob_token_ids`,
prompt log probabilities, traces and adapter ids. A budget and a seeded draw are functions of the tokens and the position.
These classes need compiled kernels, so only the differential test runs them, and only the CPU's of 0.36, which have no speculation.
The scheduler's two changes apply to this runner too.

## Decisions

**Budgets.**

| Option | Result |
|---|---|
| Remove the budget from prefill requests, and clear a removed row | It leaves the restart after a return, and the effect of chunks |
| Compute the budget from the tokens, as the second runner does | It would differ from a plain instance, whose holder recognizes only the whole end phrase |
| **One of vLLM's holders for each request** | Each sees the calls that it would see alone, so its other quirks stay those of a plain instance |

**The first step after a load.**

| Option | Result |
|---|---|
| Leave two tokens to compute | Windows and recurrent state would be transferred for another position, so old and new instances could exchange none. A prefix hit can still leave one token |
| Set the scheduler's `num_spec_tokens` to 0 | It also sizes the proposals of asynchronous scheduling, and the statistics |
| Refuse speculation on a CPU | Seeds would stay wrong on a GPU |
| **Give the scheduler a constant table of proposal counts** | vLLM pads nothing if it has such a table, and uses it for nothing else |

**Streams.** A larger reservation cannot work, because vLLM's only limit applies to each prompt. Sorting restores the order of a plain instance.

## The differential test

tests/vllm_fleet/test_differential.py draws 100 requests with random features, and gets each one's answer alone from an instance without the
connector. Twelve clients then send each three times through a gateway, and cancel some: without a fault, with cut connections, and with pauses.
Whole responses are compared, with their log probabilities. `DIFFERENTIAL_SEED` selects other requests. With speculation, the reference has a
worker that avoids the two defects of the CPU's rejection sampler by other means than the connector does.

Its first runs found [the crash with `top_k`](bugs/top-k-with-speculation.md) and
[lost prompt log probabilities](bugs/prompt-logprobs-of-a-later-sequence.md), and showed the budgets that replays lost.

Each row is one run on 6 CPUs. A cut stream that docs/vllm.md lists as unmovable may end with an error. The other requests were cancelled.
The last four rows changed the test's fleet or requests for that run only.

| Fleet | Equal | Unmovable | Wrong |
|---|---|---|---|
| 0.33, without speculation | 767 | 16 | 0 |
| 0.33, n-gram speculation | 759 | 34 | 0 |
| 0.33, a draft model | 764 | 31 | 0 |
| Patched 0.36 | 780 | 4 | 0 |
| Patched 0.36, asynchronous scheduling | 783 | 5 | 0 |
| 0.33, `kv_both` with 72 blocks | 787 | 7 | 0 |
| 0.33, LFM2 | 790 | 16 | 0 |
| 0.33, n-gram speculation, an old and a new instance in each role; greedy, no budgets or faults. All four pairs transferred | 270 | 0 | 0 |
| 0.33 with the old connector; no seeds or cuts | 501 | 0 | 25 |

It does not compare `reasoning_tokens`. vLLM's parser counts no token whose chunk has no text, such as a part of a character, so the count
depends on which chunks the API server merged. It differed by one in both directions, in about 2% of the responses.

## What remains

With speculation, a seeded text depends on which tokens were proposed. If the cache is full, vLLM drops proposals, as on a plain instance.

## Wrong guesses

- The first test runner used the rejection sampler only in steps with proposals, but vLLM uses it in every step. That made the shared holder
  seem to force tokens into the wrong row, and hid both the effect of discarded chunks on a budget and the crash with `top_k`.
  The differential test's first run on real engines showed the crash.
- Random traffic with cancellations did not show the inherited budget, because a new request usually filled the gap. The test now pairs the rows.
