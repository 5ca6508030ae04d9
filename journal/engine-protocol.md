# How gateways call the fake engines

## Problem
The fake model had its own gateway and a binary protocol, with one message for all tokens of a decode
step. To run the code that users run, it has to speak vLLM's protocol. At 30,000 streams that is
600,000 events a second, each with its own write, read and JSON parse. We did not know what that costs.

## Options
1. **HTTP/1.1**, with a connection for each open request, and idle connections reused.
2. **Multiplexed:** the same requests and response bytes in frames, on one connection for each pair of
   gateway and engine. All events of a step share a system call. Handlers and the gateway's adapter
   cannot tell it from HTTP.
3. Binary tokens. Not built: they would bypass the adapter, which is the code that most needs the tests.

## Measurements
64 pods of 8 ranks and 200 decode workers ran on 32 vCPUs, together with the load generator. Each row
has three runs, which alternated with those of 0.2.0. Figures are medians, with ranges in parentheses.
CPU time is per offered request, and leaves out the load generator. No request failed.

**Short turns:** 2,800 turns/s of 10 tokens for 15 s, 8 gateways, 1 KiB per token, `decode_step_us` 0.

| Protocol | Good turns per CPU-second | Gateway, ms | Decode, ms | Rank, ms |
|---|---|---|---|---|
| 0.2.0 | 176 (164-177) | 0.82 | 1.65 | 3.11 |
| Multiplexed | 137 (137-141) | 1.49 | 2.04 | 3.48 |
| HTTP | 135 (132-136) | 1.60 | 2.16 | 3.55 |

**Long streams:** 1,500 turns/s of 410 tokens for 27 s, 12 gateways, 256 bytes per token.

| Protocol | Open streams | Refused, of 40,537 | Inter-token p99, ms | Gateway, ms | Decode, ms | Rank, ms |
|---|---|---|---|---|---|---|
| 0.2.0 | 30,764 | 0 | 54 (54-55) | 7.97 | 2.42 | 1.57 |
| Multiplexed | 30,766 | 0 | 89 (85-93) | 9.83 | 3.15 | 1.97 |
| HTTP | 25,714 | 8,668 (8,667-8,908) | 93 (91-95) | 10.66 | 5.74 | 1.86 |

For each served stream, HTTP costs a gateway 1.4 times and a decode worker 2.3 times as much as the
multiplexed protocol. At 13.6 ms for a stream, 12 gateway threads cannot serve 1,500 a second. That
probably caused the refusals; we did not confirm it with more gateways.

## Decision
Multiplexed is the default, because one machine holds 30,000 streams only with it. HTTP stays behind
`engine_protocol`, because it is what real engines speak.

## What failed
**A short turn costs 28% more CPU than in 0.2.0, and the target was no more.** We guessed that the
transport would decide this. It accounts for 3%. The rest comes with the shape of a real engine: the
gateway talks to two APIs and two agents instead of one worker, and the prompt is parsed as JSON three
times and returned once, so that a stream can resume. A gateway's profile is flat: 24% is `sendmsg`, 10%
parses the request, 10% filters the stream and 4% places the request.

Three small changes were tried at 1,500 turns/s on a busy machine, three runs each, and none was kept.
With mimalloc, the quiet runs gave 136 and 144 turns for each CPU-second, against 142 without it and 171
and 176 for 0.2.0. Ending the search for a decode instance early, and skipping idle polls after a first
token, together left a gateway at 1.49 ms for a turn, against 1.46 to 1.53; two of those three runs were
overloaded by other programs. What remains is the number of wake-ups: about nine messages for a turn
instead of four. Carrying the fake engine's API on its control connection would merge some, but no real
engine could use that.

The first version had no probe of an idle decode worker, because vLLM has none. With other programs on
every CPU, the agent then admitted by the stated speed, and accepted requests were late. A probe without
the share of decode steps still left one up to 0.7 s late.
