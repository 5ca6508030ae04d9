# What a long turn costs in the engines

## Problem
With agent traffic, a turn took about 10 ms of host CPU time in its decode worker, and as much in its rank, while the devices were mostly idle.
Fleets of several hundred engines on a few CPUs collapsed in a rolling replacement. It was not known how much of that a vLLM user pays.

## Where the time goes
`large_agents_turns.json` ran at a sixteenth of its size and without faults: 64 ranks, 25 decode workers, 8 gateways and 65 turns/s on 4 vCPUs of a busy machine.
`perf` sampled those CPUs for 15 s, in one run of each version. *Now* also has the gateway's change that no longer asks for the prompt's ids.

| CPU time for a turn, ms | Decode, 238bf2f | Decode, now | Rank, 238bf2f | Rank, now |
|---|---|---|---|---|
| Tokenizer, page keys, block seeds and digests | 1.69 | 0.97 | 1.66 | 0.96 |
| Writing the prompt's ids into the first event | 0.89 | 0.01 | | |
| Copies of the body and the tokens, and their page faults | 1.10 | 0.43 | 0.81 | 0.45 |
| JSON | 0.20 | 0.20 | 0.20 | 0.19 |
| Prefix cache, scheduler, state and fault injection | 0.30 | 0.29 | 0.43 | 0.30 |
| **The fake engine** | **4.2** | **1.9** | **3.1** | **1.9** |
| Event loop, timers and context switches | 2.04 | 1.57 | 2.12 | 1.78 |
| Socket calls, with the body and, at first, the ids | 1.58 | 1.12 | 1.48 | 1.28 |
| Frames and protobuf | 0.53 | 0.49 | 0.59 | 0.58 |
| Agent, with its prefix directory | 0.39 | 0.35 | 0.31 | 0.30 |
| Transfer, with its checksums | 0.14 | 0.14 | 0.11 | 0.11 |
| Allocator, event writer and the rest | 0.78 | 0.68 | 0.74 | 0.68 |
| **The library and the agent** | **5.5** | **4.4** | **5.3** | **4.7** |
| **Total** | **9.7** | **6.3** | **8.4** | **6.6** |

**The library's share does not grow with the prompt. It grows with the time that a turn waits.** A turn's new tokens take about 0.45 s on a device, and a rank
has one turn a second. Meanwhile both sides check their connections every 25 ms, answer pings and polls every 50 ms, and send heartbeats. That made 60 to 90 wake-ups
for a turn on each side, at about 60 us each, because a process that shares its CPU with 25 others finds its caches cold. With prefill at 2 us a token and 6 engines,
the same prompts need 7 to 15 wake-ups. For one process, the library takes 0.5 to 1.1% of a core, which matters only where hundreds of engines share a machine.

**Wrong guesses.** We expected the prefix directory, digests, offers and history loads to matter. None of their functions is among the 30 most expensive.

## Roofline
For 280 KB and 70,000 tokens, on one core at 2.8 GHz. It is the same on both sides.

| Work | Bytes | Bound, ms | With warm caches, ms |
|---|---|---|---|
| Read from the socket, at 10 GB/s | 280 KB | 0.03 | |
| Validate and unescape the JSON | 280 KB read twice, written once | 0.06 | 0.06 |
| Hash 70,000 words: 4 multiplications and 2 bit scans each, on one port | 280 KB read, 280 KB written | 0.15 | 0.34 |
| 4,375 chained page keys | 280 KB | 0.03 | 0.035 |
| Block seeds and the content digest, at 20 GB/s | 560 KB | 0.03 | |
| The state of 2,800 new tokens | 6 KB at this scale | 0 | |
| 10 wake-ups that carry the request, at 30 us | | 0.3 | |
| **Total** | | **0.6** | |

A turn is at ten times that bound. Without the wait, it takes 2.5 to 2.8 ms on a decode worker and 1.8 to 2.4 on a rank.

## Changes, each by itself
The versions ran side by side on the same 4 vCPUs, with three new seeds, and every output was checked. A cell has the change of a turn's CPU time in ms, by seed.
*Agents* is the scenario above at half its size, and *dense* has the same prompts without the wait, which refuses up to 12% of them. *Chat* has 2,400 tokens.

| Change | Traffic | Decode worker | Rank |
|---|---|---|---|
| The tokenizer finds words 64 bytes at a time, and inlines its hash. The cache compares keys by bisection. Rank 0 does not copy its prompt. | agents | -0.77, -0.30, -1.13 | -0.73, -0.79, -0.95 |
| | dense | -0.54, -0.75, -0.23 | -0.36, -0.23, -0.46 |
| | chat | +0.16, +0.22, +0.27 | +0.04, +0.09, +0.24 |
| Silence timers share the wake-ups of the periodic timers. | agents | -0.62, -0.62, -0.51 | -0.47, -0.57, -0.62 |
| | chat | -0.45, -0.55, -0.59 | -0.30, -0.43, -0.36 |
| A channel copies only the rest of a partial frame. The parser uses the body in place, and reserves the tokens. | agents | -0.13, -0.02, **+0.35** | -0.38, -0.31, -0.01 |
| | dense | -0.27, -0.29, -0.06 | -0.17, -0.23, -0.08 |
| | chat | 0.00, -0.05, -0.03 | +0.03, 0.00, +0.03 |
| **65e23bc and now**, with the gateway's change | agents | 9.3, 10.2, 9.9 to 6.0, 6.7, 6.9 | 7.8, 8.7, 8.5 to 6.3, 7.0, 7.0 |
| | dense | 4.8, 5.2, 5.2 to 2.5, 2.7, 2.8 | 2.3, 2.3, 3.6 to 1.9, 1.8, 2.4 |
| | chat | 2.9, 2.9, 2.9 to 2.5, 2.6, 2.5 | 2.7, 2.6, 2.7 to 2.4, 2.4, 2.4 |

In the first chat row, the unchanged gateways were 4 to 10% slower too. Other programs on the machine were running the old binaries, which probably kept that code in
the shared cache. In `microbenchmarks`, 70,000 words take 0.34 ms instead of 0.53, or 0.64 instead of 1.32 if their lengths are random. Ten words take 77 ns instead of 90.

### Aligned checks
Each connection had its own phase, so a decode worker woke separately for each load, for its agent and for its reports. The checks now fall on multiples of their interval.
A decode worker wakes 49 to 55 times for a turn instead of 64 to 74, and a rank 65 to 69 times instead of 82 to 85. A part of the rank's gain needs a shared clock, because a ping then arrives
with its own check. It will be smaller between machines, which we did not measure.

Alignment can delay detection, so we ran MTU black holes at 63% load. A run has 250 to 300 affected requests in the later rows, and 50 to 110 in the first two.

| Version | Fault goodput, % | Unaligned, same seeds |
|---|---|---|
| Aligned, with an extra check at the silence timeout | 96.7 | 100 |
| The checks follow the silence once it is 75 ms long | 95.7, 92.7 | 96.3, 98.9 |
| Aligned, with extra checks at a third, half and all of the timeout | 97.6, 97.6 | 99.0, 98.7 |
| **The same, and the engine reads the progress after the checks** | 98.9, 98.4, **97.1** | 99.0, 98.7, 98.3 |

A pong follows a check, so without the extra checks each limit was noticed a whole interval late. And in a shared wake-up, the fake engine's report could precede the loader's check, so that the
gateway saw a silence that was 25 ms old instead of 12. From the last progress to a rescue, the 90th percentile was 291 to 298 ms unaligned, 306 in the third row, and is now 287 to 291.
**The goodput is still lower in all three pairs,** by about five requests in total, which these runs cannot tell from noise. The vLLM connector's reports have their own phase, as before.

## The vLLM connector
`tests/connector/measure_turn_cost.py` runs vLLM 0.33's scheduler with a model that computes nothing. Turns have about 70,000 tokens, of which 2,000 are new, in pages of 32.
The loops over pages cost twice as much with a GPU's pages of 16. The connector's hooks took about half of the engine core's time, and caused more:

- **vLLM looks up every page of a queued request in every step,** before the connector can answer that the request waits. A turn waits for its plan, and a deferred prompt for
  other prompts. Each such step cost about 2 ms, during which no stream is scheduled. The connector now skips that lookup, unless another connector needs its result.
- **The digest converted the tokens with `array("q")`,** which takes 1.14 ms. `array("Q")` takes 0.43 ms and gives the same bytes. `struct` took 0.97 and NumPy 1.15.

Both versions ran at once on one vCPU, three times. A cell has the median of 20 turns in ms, for each run.

| Steps before the plan | Decode, before | Decode, now | Prefill, before | Prefill, now |
|---|---|---|---|---|
| 0 | 15.0, 22.0, 15.4 | 12.0, 18.3, 12.3 | 14.4, 26.2, 14.1 | 10.6, 19.4, 10.4 |
| 1 | 25.2, 15.8, 16.8 | 18.5, 12.4, 11.8 | 28.4, 19.5, 15.2 | 18.6, 12.7, 10.5 |
| 5 | 43.3, 27.9, 30.7 | 22.4, 15.1, 18.8 | 41.5, 30.2, 32.7 | 19.5, 15.5, 16.3 |
| 1, with 2,000 tokens | 6.1, 4.5, 4.0 | 5.9, 4.2, 4.0 | 3.7, 2.9, 2.6 | 3.5, 2.6, 2.4 |

The hooks still take about 6 ms. Of that, 2.6 ms is the lookup at the arrival and the move of its pages to the end of the eviction order. The agent needs that hit before vLLM schedules the request.

## What we left
- **Parsing on the I/O thread.** A body of 280 KB takes 0.4 ms to parse and tokenize, and one of 2.8 MB takes 5.3 ms. One pass of the loop starts no further body after 1 MiB.
  So a poll waits a few milliseconds at most, against timeouts of 300. A thread would add two wake-ups to every turn.
- **A refusal after a whole parse.** The agent decides by the real token count and prefix hit, and vLLM too tokenizes before the agent sees a request. A request that is cancelled while it is queued was already not parsed.
- **A moved stream** costs what a new turn does. It has the original body, and its output tokens beside it.
- **A cache of tokenized messages** would remove most of the fake engine's rest. vLLM has none.
- **The progress check every 150 ms instead of 25** saved 5 wake-ups and 0.27 ms on a rank, in one run. To keep the stall bound it needs a timestamp for each report, and it would count more of a pause as a stall.
- **The growth of a request's buffer** is 2% of a decode worker's time. Avoiding it needs the body's length in the first frame.

What stands in the way is the rate of pings, polls and heartbeats, which follows from the detection times. They cause most of the library's share, which is 70% of a turn.
