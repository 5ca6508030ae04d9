# What a long turn costs a gateway

It continues the last section of [gateway-threads.md](gateway-threads.md).

## Problem

`measure_gateway.py` gave about 6 ms of CPU time for a turn of 1 MB, and agent traffic about 6 ms for a turn. The targets were 2 ms for 1 MB, at most half of
vllm-router's time, and a move that costs no more than a new turn.

The figures are from a guest with Ice Lake vCPUs at 2.8 GHz, whose other CPUs were full of compilers. Successive runs of one program differed by up to 20%.
So the programs of a comparison ran **at the same time**, each with its own cluster, and with all relays on one CPU. Compare only within a row. Each client opens a new
connection and gets one token, the gateway writes an event file, and its idle time is subtracted. Every answer was compared with `kvhandoff reference`, and none was wrong.

## Roofline

Passes over a body of B bytes, for a chat with the multiplexed protocol:

| Step | Needed | 65e23bc | Now | us for 1 MB in a warm loop |
|---|---|---|---|---|
| Receive | 1 | 1, and 2 to zero and fill the body | 1, and 1 to fill the body | 60 for a copy |
| Bound the JSON values, above 1 MiB | 0 | 1 or 2 | the same, vectorized | 600 before, 56 now |
| Validate and unescape | 2 | 2, into new pages from 0.8 MB | 2 | 500 to 620; 1,000 for token ids |
| Hash | 1 | 1, and a copy | 1 | 90 |
| Frames | 0 | 3 for each instance | 0 | |
| Send to two instances | 2 | 2 | 2 | |
| First event | 0 | about B received, copied, searched repeatedly and parsed | 0 | |
| Copy for the replicator | 0 | 1 | 0 | |
| **A move:** format the ids, frames, sends, first event | 2 sends | all of these | 2 sends | |
| **A refusal** at the header | 1 receive | receive, validate, unescape, hash | see [throughput-limit.md](throughput-limit.md) | |

The floor is a blocking C program that receives the request into one reused buffer, sends it to two engines, and returns one response. It parses no JSON.

| ms | Floor | Parse and hash, warm | Sum | Measured |
|---|---|---|---|---|
| Turn of 290 KB | 0.41 to 0.46 | 0.15 | 0.6 | 1.5 |
| Turn of 1 MB | 1.0 to 1.2 | 0.65 | 1.75 | 3.0 to 3.5 |
| Move of 100,000 tokens, 750 KB | about 0.6: two of the floor's three copies | 0 | 0.6 | 0.7 to 1.1 |
| Refusal of 290 KB | about 0.15: its receive | 0 | 0.15 | not measured here |

## Changes, each against its predecessor

| Change | Body | Before, ms | After, ms |
|---|---|---|---|
| No prompt in the first event | 1 MB | 7.19, 7.51, 7.87 | 5.40, 5.72, 5.48 |
| Frames are written from the body, four in a system call | 1 MB | 5.40, 5.72, 5.48 | 4.98, 5.41, 5.46 |
| The parser's buffer has its exact size | 1 MB | 4.98, 5.41, 5.46 | 4.23, 4.43, 4.62 |
| The count of JSON values is vectorized | 3 MB | 15.1, 15.4, 15.0 | 12.4, 12.8, 11.9 |
| A gateway's malloc reuses buffers of up to 10 MiB instead of 2 | 3 MB | 12.4, 12.8, 11.9 | 10.5, 10.3, 9.9 |
| The hasher copies nothing, and its hash is inlined | 1 MB | 4.35, 4.26, 4.26 | 4.25, 4.06, 4.12 |

The replicator now shares the client's body, unless over a ninth of that is unused. These prompts are too cheap to be replicated, so that change was not timed alone.

- **The first event** was the worst gap: `consume_token_ids` and the search for the event's end had 29% of the profile. Only fake engines sent it, so the benchmark had overstated what
  a gateway costs with vLLM. See the next section.
- **The parser's buffer.** Boost.JSON rounded 1.25 MB up to 2 MiB, which is malloc's threshold for `mmap`. Each turn had 264 page faults, and now has none.
- **The count** protects against bodies with very many values. With a 64-bit counter it took longer than simdjson's parse, and with relay threads it runs twice.
- **The keys** of the hasher are unchanged. 30,000 random requests with media and nested parts gave the same ones, and a test pins three.

## A move sends the original body

A stream that tracks tokens used to keep its prompt's ids from the first event. A move formatted them all as a new prompt, and the next first event repeated them for comparison.

| Option | Verdict |
|---|---|
| Keep the ids as unparsed text | The engine still formats them, and the gateway receives and keeps them. Not built. |
| Give the fake engines vLLM's replay | It would delete the resumption, but adds a digest to each token, and a move parses every event again. Not built. |
| Send the original body with `generated_token_ids` | **Built.** The prefill request of a move is that of a new turn. |

`omits_prompt_token_ids` drops the ids from the first event, unless the client has asked for them. The engine's report has a `prompt_digest` instead, which a resumed attempt must match.
An engine reports it only to a gateway that sends `generated_token_ids`, because earlier gateways reject an unknown member. Requests to vLLM are unchanged.

**Mixed releases.** An engine still accepts the earlier gateways' resumed prompts. An earlier fake engine ignores `generated_token_ids`, and reports that it has resumed no token. The gateway then treats
the attempt as a repetition, and compares the token ids. That is correct, but the stream pauses for as long as it had run. With a worker killed or stopped under 24 streams of 3.9 s, all answers were right in both
directions. The longest stream took 5.9 and 6.4 s with workers of 65e23bc, and 4.0 s otherwise.

**The overload simulation.** A simulated worker's turn became half as expensive, so workers admitted more before they starved. Seed 119 then failed in 9 of 24 runs, which differed only in a few bytes of padding, against 0 of 24.
Over seeds 100 to 199, refusals fell from 6,461 to 1,846. With [pacing under starvation](throughput-limit.md), seed 119 passes 16 of 16. The scenario's workers keep their speed, so they are now less busy than its 40 to 60%.
With workers slowed to that utilization again, a body takes one up to 300 ms. Seeds 1 to 20 then pass, but **seed 119 fails in 13 of 16 runs,** 9 of them with a failed request that could have stayed on its worker.
We suspect the recovery budget, which counts attempts and not bytes: without pacing, two full budgets sent 70 bodies to three starved workers within 0.5 s.
[Later changes of the pacing](bugs/weakened-overload-scenario.md) ended those failures, and the scenario has its utilization again.

## Results

| Case | 65e23bc, ms | Now, ms | vllm-router 0.2.0, ms |
|---|---|---|---|
| Chat of 1 MB with escapes and UTF-8, HTTP | 5.79, 5.76, 5.23 | 3.47, 3.37, 3.04 | 8.48, 8.33, 7.92 |
| The same with 290 KB | 1.92, 1.86, 1.90 | 1.50, 1.49, 1.51 | 3.22, 3.23, 3.20 |
| The same with 10 KB | 1.09, 1.19, 1.08 | 1.05, 1.20, 1.14 | |
| Chat of 1 MB with `\u` escapes, HTTP | 6.53, 7.03, 7.81 | 3.45, 3.93, 4.19 | |
| Text of 1 MB, HTTP | 5.93, 6.93, 6.88 | 3.78, 4.03, 3.98 | |
| Token ids of 1 MB, HTTP | 7.63, 7.45, 6.30 | 5.45, 5.05, 4.45 | |
| Token ids of 10 KB, HTTP | 0.96, 1.09, 0.94 | 0.99, 1.09, 0.89 | |
| Chat of 1 MB, multiplexed, 3 threads | 7.68, 6.70, 8.43 | 4.39, 3.83, 4.63 | |
| Chat of 100,000 tokens, multiplexed | 4.25, 3.94, 4.14 | 2.65, 2.50, 2.66 | |
| A move of such a stream | 18.4, 15.4, 21.5, 23.1 | 0.73, 0.88, 1.06, 1.01 | |
| An eighth of `agents_pod_loss.json` without faults, 3 threads, with tokens and polls | 7.10, 6.24, 6.22 | 4.60, 4.10, 4.09 | |

"Now" includes the other changes of the same hours. vllm-router had decode workers as its prefill instances. A move's figure is the CPU time of the second after a kill, minus that of the second before,
so the tokens that the pause has cost lower it a little.

A turn costs 38 to 47% of vllm-router's time, and a move less than half of a new turn. **The target of 2 ms for 1 MB is missed.**

## What stands in the way

- **The floor and a warm parse take 1.75 ms** on this machine. About 0.2 ms of that is the kernel's zeroing of new socket pages.
- **A turn of 10 KB takes 0.8 to 1.2 ms** at these rates: a new connection, wake-ups and cold code, with no large function. One of 290 KB has about 70 system calls and 8 context switches. See [turn-cost.md](turn-cost.md).
- **Each pass waits for memory** on a busy machine, and takes 1.5 to 3 times as long as in the warm loop. At 3 MB, the sends have 24% of the profile, simdjson 22%, the receive 7%, and the copy into the body, the count and the hash 6% each.

| Further option | Verdict |
|---|---|
| Convert token ids without a branch or a copy of each block | **Wrong guess:** 1,010 to 1,028 us for 1 MB, against 994 to 1,035. Not kept. |
| Send the body to one instance only | Each vLLM instance tokenizes the request itself, and both start at once. Not built. |
| Send with `vmsplice` or `MSG_ZEROCOPY` | It could save about 15%. But a body would have to outlive its last acknowledgement, or another client's prompt could reach an engine. Not built. |
| Receive straight into the body | A `std::string` zeroes what it grows by, which costs as much as the copy. Not built. |
| Hash the escaped text | It could save a tenth, but changes all keys, and makes them depend on a client's escapes. Not built. |
| Remember the parse of a conversation's earlier body | The comparison is a pass over two cold buffers, and the next turn can reach another gateway. Not built. |
