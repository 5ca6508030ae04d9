# The time of a chat turn on vLLM

## Problem

In 0.2.0, conversations computed 2.4 times the tokens that they need, and later turns waited 880 ms for
their first token, against 395 ms behind vllm-router with session affinity.
[chat-benchmark.md](chat-benchmark.md) describes the set-up, and docs/benchmarks.md has the comparison.

## Timeline

These are medians of later turns at 5 turns/s, with a decode step of 26 ms. A median prompt has 3,200 tokens.

| Phase | Now | Lower bound | What lies between |
|---|---|---|---|
| From the client to the start of prefill | 55 ms | about 25 ms, the 10th percentile | The running step: vLLM takes in requests only between steps. |
| Prefill | 154 ms | 104 ms for the new message alone | The previous answer, which only the decode instance has cached. With it, an idle instance needs 148 ms. |
| To the end of the transfer | 1 ms | | |
| To the client's first token | 11 ms | | Sampling and the API server. |
| To its second token | 82 ms | 39 ms: half a step of waiting, and one step | The decode instance computes the first token again. |
| TTFT | 247 ms | about 140 ms | |

## Each mechanism by itself

Five machines each ran all five variants in rotated order, at 6 turns/s. Each variant removes one mechanism.

| Variant | Later turns' TTFT, p50 and p99, ms | First turns' p99 | Computed tokens | Good turns/s |
|---|---|---|---|---|
| All mechanisms | 266; 1,790 | 4,929 | 1.03 | 4.75 (2.10-6.15) |
| No placement by prefix | 641; 3,651 | 5,893 | 2.24 | 3.30 (1.10-4.42) |
| No token from the prefill instance | 331; 1,710 | 4,335 | 1.03 | 4.50 (1.63-5.83) |
| No overtaking | 266; 1,819 | 3,537 | 1.06 | 4.76 (2.52-6.02) |
| No local suffix | 258; 1,523 | 5,079 | 1.02 | 4.74 (2.85-6.22) |

**Placement** is most of the gain.

**The prefill instance's token** gains 59 ms after the end of prefill. The decode instance's request stays as it
is, the gateway compares the two tokens, and a difference resumes the stream. So it needs greedy sampling. Two
other designs were not built. A common seed makes a stream impossible to resume. Appending the token inside the decode
scheduler would also gain a step on the second token, but the API server's detokenizer, parsers and usage
would never see it.

**Overtaking** gains less than guessed. I expected it to remove the tail of later turns, but placement already avoids
long queues, at the price of computing a history elsewhere. Overtaking saves those tokens: 3% here, and 6 to 8% in three
earlier pairs of runs. The longest first turns pay 1.4 s for it. It stays because the saving grows with the history. It
deserves a new measurement with much longer prompts.

**A local suffix** gains nothing on these CPUs, where it applies to 1% of the turns. The gateway overestimates the
suffix, because its keys cover neither the previous answer nor the last few percent of the previous prompt. A better estimate
would move work to the decode instances, which are the limit here. On the fake model at 110 us per token, a limit of
4 steps made 44% of the turns local with a median TTFT of 50 ms, and one of 2 steps 29% with 59 ms (one run each). It stays at 4.

**Passing token ids** was not built. Tokenizing takes 6 ms for 3,000 tokens and 114 ms for 30,000, but both instances do it
at once. Only 95 of 3,980 loads started after their prefill had ended. Waiting for the ids would delay the decode instance.

## Defects that the runs found

| Symptom | Cause | After the fix |
|---|---|---|
| Decode steps were about 5 ms longer than with NIXL | Round trips to the agent's thread took 2.3 to 4.0 ms of each step | 0.3 to 0.8 ms |
| A loaded request waited 1.4 s | A local prefill took every token of each step, so vLLM never looked at its waiting requests | The connector leaves them tokens |
| Requests waited 5 s for a paused worker process | A request that had not arrived lost no time during a step, however long | An overdue step counts: 967 ms at p99 |
| 1,300 tokens fell back locally and took 1.4 s | The work model counted one step's fixed cost, not ten | `WorkModel::step_tokens` |
| 10 to 17% of later turns changed their decode instance | A random difference of 4 streams outweighed the cache | 6 to 8%, measured under faults |
| A new instance's first long prompt was rescued as slow | A GPU's fixed cost of a step made short steps on a CPU look twice as fast | A figure for CPUs. It still happens on overloaded CPUs |

## What is left

- Throughput exceeds session affinity's by 6%, not 25%. Both compute nearly the fewest tokens, and the decode instances limit both.
  Beyond that limit kvhandoff has fewer good turns. The cause was not isolated; admission does not consider token gaps.
- Fault goodput within 500 ms is 54 to 85%. Detection takes about 270 ms of the budget. Local prefill runs in steps of 128 tokens
  beside the streams, at about a third of an idle instance's speed, and a second attempt computes the whole history.
- A slow link is left late, by design, while its transfer would still end before such an alternative.
- A prefill instance that loaded the history from the decode instance would address the last two points, and save 44 ms of each turn.
