# One budget for recovery

It continues [decode-hedging.md](decode-hedging.md), and replaces its rules for repeated hangs and for the last third of a drain.

## Problem

Admission bounded only new requests. Second attempts grew with lateness, and each made a starved worker later. In a tester's script, 600 conversations of
50,000 tokens ran on 8 decode workers at three quarters of a CPU limit. After 10 s at 60% of the need, or one pause of 1 s, they got 2 to 4% of their
tokens until the run ended. Separately, the moves from 8 killed workers blocked the gateway's event loop for 6 to 15 s.

The simulator could not see either, because work cost no time in its seeded scenarios.

## Design

**`RecoveryBudget`** is a token bucket for each gateway and model.

| Question | Answer | Reason |
|---|---|---|
| What takes a token? | An attempt beside a live one or after a silence, for any reason, and a history copy | These may be wasted |
| How many are there? | The requests of 1.5 mean decode instances, a tenth of all requests, or 32, whichever is most | One instance or one rack fails over at once |
| What returns one? | The attempt's first token, or 1 s after its start once it is admitted | The suspicion was right. A larger loss goes on in waves, and long prefills do not hold the bucket |
| What adds tokens? | 0.1 for each first token, and 0.25 a second | Waste stays a share of useful work |
| What if it is empty during a real loss? | A request that has been hung for 1 s may overdraw it by one capacity, which is repaid at 2 a second | Such pauses rarely end by themselves |

No attempt returns more than it took. Doubling the return would speed up a large failover, but a storm in which half of the attempts win would then sustain itself.

No rule counts how many instances are silent. The bucket bounds that case already, and a count cannot tell load from a lost rack.

**`RecoveryQueue`** orders the requests that need a further attempt: lost attempts first, and then the longest pause. One pass of the event loop starts
about 260,000 prompt tokens, or 64 short requests. The search for an instance is inside that bound too.

**`RedirectBudget`** bounds the dispatches after a refusal. [Its report](bugs/refusals-keep-workers-starved.md) says why it is a second bucket.

`gateway_hold` is unchanged. Rescues of slow handoffs keep the budget of the public `RescuePolicy`, since they replace work instead of adding to it.

## The simulator

`simulate --scenario overload` charges decode workers for each byte that they read or write, at 40 to 60% of their time. A seed draws the fleet, the prompts
and one disturbance: a CPU shortage, a pause, a kill, a drain, or three times the traffic. Clients must get 90% of their earlier tokens 10 s after its end.

| Build | Seeds that fail |
|---|---|
| The release, with only the new simulator | 19 of 30, most with under a tenth of the tokens; 1,078 accepted requests failed |
| The recovery budget alone, with an earlier calibration of the costs | 4 of 20, through redirects |
| With a budget for redirects | 1 of 150, through [two leaks](bugs/hedge-storm.md) |
| Without those leaks, and with 64 tokens for redirects | 1 of 250, at 89.8%; 5 accepted requests failed |
| With 32 tokens for redirects | 0 of 200 (seeds 100 to 299), and no accepted request failed |
| The final build, which refunds redirects from slow instances | 0 of 600 (from 1 and from 5,001); 2 accepted requests failed |

A body costs a simulated worker up to 150 ms, so a full bucket can occupy it for seconds. Loads then stall for over 2 s, because the thread that would
check them is busy. The stall check is therefore off in this scenario.

## Results on the real programs

The machine was shared with compilers of the lowest priority, and the hypervisor withheld 0.4 to 7% of the CPU time. The release's figures are the tester's.

| Case | Release | Now |
|---|---|---|
| Tokens in the 5 s after a shortage of 10 s, three seeds | 3% | 111 to 112% |
| From 5 s after a pause of half the workers, three seeds | 2 to 4% | 100 to 102% |
| From 5 s after a roll, three seeds | under 15% | 99 to 106% |
| Accepted requests that failed in those nine runs | 8 in one run | 0 |
| Longest answer of the gateway's loop after 8 of 16 workers die, two runs | 6 to 15 s | 27 and 33 ms |
| Longest token gap after two pauses of 0.6 s | 17 s | 644 ms |
| Accepted requests that fail after a gateway's pause of 7 s | 6 to 8 of 48 | 0 |
| Longest gap of streams that fell back during a pause of the trackers | over 60 s | 1.4 s |

### A lasting shortage

The target was 45% of the tokens at 60% of the needed CPU time. **One seed of three misses it.** Each row adds to the one above, and all but the last are one run, from 15 s after the start of the shortage.

| Change | Tokens |
|---|---|
| The release | 1 to 2% |
| The budget, with 2 tokens a second for every pause | 14% |
| Polls that name no requests while an earlier one is unanswered, the budget for redirects, and cheaper bodies | 34% |
| 2 tokens a second only for long pauses | 36% |
| The final build, three new seeds on a quieter machine | 58%, 46% and 14%. No accepted request failed |

In the run with 36%, the fleet alternated between 5 s windows with 45 to 54%, which have at most two second attempts a second, and windows with 14 to 29%. Each of the 8 workers has
1.2% of a CPU, so one body takes it about 200 ms, and two make it silent. A third of the workers' time is in `sendto`.
What remains is the cost of a body and of a poll, and not a loop: throughput returns when the shortage ends.

A wrong guess: the 7 `worker_lost` events a second looked like reconnections with prefix snapshots. All were silences, and no connection was replaced.

### The brief's cases

The release and commit 3d20883c ran alternately on an otherwise idle machine with 32 vCPUs, with three new seeds. That commit precedes the separate budget for
redirects. The hypervisor withheld up to 340 CPU-seconds of a run. No output was wrong, and there was no violation or false verdict.

| Scenario and figure | Release | With the budget |
|---|---|---|
| `storm_200.json`, 230 to 270 transfers: median delay of the fallback, ms | 32, 37, 36 | 46, 47, 40 |
| Its p99 of added TTFT, ms | 1,582; 1,731; 1,545 | 1,572; 1,194; 1,374 |
| Its refusals, of about 1,850 | 81, 100, 121 | **101, 179, 143** |
| `decode_faults.json`, 33,000 streams: median and p99 of the longest gap after a kill, ms | 159, 184; 145, 413; 159, 284 | 184, 353; 202, 357; 162, 369 |
| The same after a pause | 474, 615; 484, 576; 493, 573 | 453, 585; 511, 610; 475, 569 |
| The same in a drain | 157, 186; 145, 172; 159, 185 | 178, 214; 196, 311; 159, 179 |
| Its failed requests | 1 | 0 |
| `timed_fleet.json`: fault goodput for a kill, pooled | 96.7% | 96.7% |
| For the worst kind, a quarter of the hosts | 96.5% | 96.1% |
| Gateway CPU seconds | 635, 661, 644 | 652, 686, 653 |

A killed worker's streams thus wait up to 57 ms longer at the median. The runs do not separate the paced moves from the stolen time.

With the budget for redirects, `storm_200.json` on 24 shared vCPUs refused 176, 258 and 170 requests, against the release's 207, 231 and 376. Its median fallback
took 38, 35 and 44 ms, against 48, 41 and 24. One token for each instance instead of 32 gave 198, 214 and 230 refusals, which is no gain, so it was not kept.

## Costs

- After a false alarm has spent the budget, the next real silence fails over 1 s later, and then at 2 requests a second plus what returns.
- History copies stop while over half of the budget is spent.
- [Streams with a long prefill](bugs/withheld-tokens.md) leave a draining instance together. A tester's roll had a longest gap of 4.0 s instead of 2.0 (one run).
- While all data paths are frozen, `backlogged` attempts added 12 to 30% more prefills in a tester's runs.
- The request path did not get simpler. `ClientRequest`, `DecodeAttempt` and `select_action` have 364 conditions, against 343, and the new classes 11. Deleting two rules removed
  fewer than the budget, the local backlog and the retry after a declined replay added.
