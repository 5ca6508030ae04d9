# Replaying a stream's tokens inside vLLM

## Problem

Ordinary traffic is sampled. After [repeated-streams.md](repeated-streams.md), 0 of 27 such streams survived the kill of their
decode instance, and a greedy one was silent for 22 to 46 s. Token ids at the end of the prompt had given wrong text, because
penalties, grammars, the detokenizer and the parsers all distinguish output from prompt.

## Decision

The next instance gets the original request, and takes the old tokens as that request's own output.

| Part | Job |
|---|---|
| `_stream_replay.py`, in the API server | Wraps `AsyncLLM.generate`. It puts a line `replay: RECORDS` before each event, with the chunks that the route has received since the last one. In a replay it detokenizes the recorded chunks, and yields them before the engine's first output. |
| `_replay_scheduler.py`, in the engine core | Appends the tokens to the request before it is scheduled, and advances its grammar. From there on it is a preempted request. vLLM's first model runner needs one more hook; the second treats a resumed request as a new one with output anyway. |
| `replay_log.cpp`, in the gateway | Stores the records as opaque text, and one digest of all delivered events. An identifier enters that digest as its index, and is replaced in the text of later events. |

So the new parsers receive the same calls as the old ones, and the digest checks that they gave the same results. The records begin with a
[digest of the request](replay-digest.md). An instance that finds another digest, or any invalid record, sends no line.
The gateway then compares the stream as a repetition, or tries another instance.

| Option | Result |
|---|---|
| Force the tokens with a logits processor or `trace_decode_token_ids` | One step for each token, so as slow as a repetition. The second also rejects grammars and `n` above 1. |
| Let the engine core return the replayed chunks, as a prototype did | Exact at 1,638 of 1,662 cuts. It needs a wrapper of `update_from_output`, counts the tokens twice in vLLM's metrics, and must turn off the merging of outputs for every stream. |
| **Record after the merging, and replay in the API server** | The engine core returns only new tokens. The choices of `n` keep their order, so the gateway compares one sequence of events. |
| Take the ids from `return_token_ids` | It has none for hidden reasoning, `/v1/responses` or `/v1/messages`. |
| Send the ids in SSE comments | The gateway takes an early comment for a keep-alive. A line of the event arrives together with it, so the records are exactly those of the delivered events. |
| Placeholders for replayed log probabilities | The prototype failed 14 cuts, because `/v1/responses` repeats them at its end. The records now have the real values. |
| Keep each event, or its hash | 8 bytes or more for each token, only to find a difference sooner. Nothing is delivered before the last comparison either way. |

A choice that has already ended still goes to the engine, for one token that is dropped. That costs a prefill, but the agent's
reports stay those of any request. Tokens without an event, such as hidden reasoning, are sampled again: the client has seen nothing that depends on them.

**Not replayed.** The first model runner restarts a seed's generator, and on the CPU it crashes on a seed with a chunked prefill.
The second runner [is exact](vllm-0.36.md). Prompt log probabilities fail an assertion in vLLM's scheduler.
A prefix hit beyond the prompt fails another assertion, so a replayed request has no prefill statistics.

## Measurements

All use unpatched vLLM 0.33.0 on the CPU, so the first model runner without asynchronous scheduling. The second runner was only read.

**Exactness.** `tests/vllm_fleet/test_replay.py` cuts 35 greedy cases after each event, through the gateway and the `openai` and `anthropic`
clients. Each must equal an instance without the connector in float32. Sampled streams must have that instance's log probabilities.
All 681 cuts passed, of which 617 were replays. The others came before the client had an event, or after the stream's end.
A run without a prefix cache and a media cache passed too.
`test_deployments.py` passed with EAGLE-3, MTP, data parallelism, a sliding window and Mamba-2; its other nine fleets were not run.

**Longest token gap.** SmolLM2-135M in float32, with 1 prefill and 2 decode instances on 4 CPUs. One stream with 542 prompt tokens lost its
instance after 200 tokens, whose prefill takes 0.33 s. The first three pauses of each kind alternated. The prefill instance still had the prompt in its cache.

| Fault | Replay, sampled | Repetition, greedy |
|---|---|---|
| Pause | 1.06, 1.01, 1.15, 0.96 s | 8.61, 9.18, 8.78 s |
| Kill | 0.95, 1.00, 1.02 s | |
| Drain | 0.54, 0.51, 0.52 s | |

**Cost for each token.** The gateway's figures are three runs of `microbenchmarks --benchmark_filter='filter_(vllm|moved)'`, alternating
with 99e9b17. They omit its system calls. The API server's are four runs of 4,000 tokens with a scripted engine core and no parser.

| | Before | After |
|---|---|---|
| Gateway, sampled stream | 1.03 to 1.23 µs | 1.25 to 1.30 µs |
| Gateway, greedy stream | 1.12 to 1.22 µs | 1.67 to 1.68 µs |
| Gateway, replayed event; event after a move | | 1.14 to 1.20 µs; 1.70 to 1.81 µs |
| Gateway's memory, by the format | the text | 6 bytes, and the text only if the stream is greedy |
| API server, new token | 37 to 50 µs | 40 to 59 µs |
| API server, replayed token | | 24 to 31 µs, of which 3 to 4 block its event loop in one piece |

The digest costs about 0.45 µs. A sampled stream gets most of that back, because it no longer records its text.

## Wrong guesses

- Returning None from `get_num_new_matched_tokens` does not defer a request with prompt log probabilities. vLLM scheduled an invalid replay
  for one step, and the worker would have got tokens that the scheduler lacked. Workers now get only tokens that the scheduler has appended.
- The engine keeps generating while a route works through the replay, and vLLM would merge those outputs into one long chunk, on which
  some parsers fail. A backlog now keeps them apart until the route has caught up.
- One case differed from the plain instance without a bug in the replay. `/v1/responses` omits the log probability of a partial character
  unless vLLM happens to merge its chunk with the next one. That case now uses whole characters.
