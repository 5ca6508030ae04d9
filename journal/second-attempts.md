# Rescuing a long prompt within half a second

## Problem
A fault may add 500 ms to a request's TTFT, beyond its unloaded prefill time P. Silence takes 300 ms
to detect. Decode steps take 40% of a worker's device, so local prefill takes 1.67 P and adds 0.67 P.
That leaves room for P of 300 ms on an idle worker, and the requests that a fault meets are mostly
longer, because long handoffs are open for longer. A pod that only limps was never abandoned at all.

## Method
`simulate_rescue 3 1 24`: the production code on the simulated network, 3 pods of 8 ranks, 9 workers,
log-normal prompts with a mean P of 264 ms, 80% of the ranks' capacity, and 24 faults of 3 s for each
kind. That gives 270 to 620 affected requests for each cell, from one seed. The loss of a pod leaves
the others at 120% load, which is harder than a large fleet. Links and the read of a state cost
almost nothing there. The variants are in the commit "Add switches that compare the designs of a
rescue", and the next commit removes them.

## Options
The share of affected requests within 500 ms, in percent. Parentheses hold the share within 1 s where
it is below 99.

| Design | Paused | Frozen rank | Slow link | 15% loss | Slow compute | Repeated pauses |
|---|---|---|---|---|---|---|
| Local prefill after the library's timeouts | 43 (95) | 96 | 39 (91) | 33 (88) | 25 (48) | 16 (83) |
| Also abandon on a projected end | 44 (95) | 96 | 40 (93) | 46 (93) | 76 (98) | 46 (95) |
| Also start local prefill at 150 ms of silence | 62 (98.9) | 97 | 38 (94) | 67 (98) | 76 (98) | 61 (98.5) |
| **Second attempt: striped, urgent, with a head start and projection** | 98.6 | 100 | 95.8 | 97.1 | 99.6 | 98.5 |
| The same on one rank | 56 (98) | 99.8 | 62 (97) | 57 (94) | 84 (98.6) | 62 (97) |
| The same without priority | 66 (98.9) | 99.6 | 52 (96) | 61 (96) | 85 | 57 (98.8) |
| The same without projection | 97.2 | 100 | 93.0 | 93.9 | 25 (48) | 63 (95) |
| The same without a head start | 99.3 | 100 | 95.1 | 97.5 | 94.9 | 99.2 |
| Chosen, but a job may be overtaken for 1 s instead of 500 ms | 100 | | 98.9 | 99.0 | | 98.7 |

The bystanders' TTFT p99 was 1,712 ms without faults, 1,800 to 1,825 ms with local prefill only, and
1,820 to 2,000 ms with second attempts. The larger overtaking limit did not change it, so it stays.

- **Striping and priority are both needed.** Either alone is about as good as an early local prefill.
- **An earlier local prefill cannot reach the target**, because the term 0.67 P dominates. It would
  also turn each retransmission timeout of 200 ms into a fallback.
- **The head start gains only against slow compute**, where the worker keeps the slow handoff until
  the tickets prove a faster one. We expected it to matter for silence. It does not here, since 8
  ranks need only P/8. It costs the worker no memory, because the ranks hold what they compute.
- A second attempt on an idle worker was not built. It cannot beat 1.67 P, and one urgent rank, at
  1.0 P, reached only 56 to 84%.

## Who is slow
The rank measures its own chunks, and reports while a cumulative sum of their excess over 2.5 times
the nominal time is above 125 ms. The first version let the worker act on any such report. With 8 ranks
on 4 CPUs and no fault, 314 of 560 handoffs then fell back, and local prefill took CPU time from the
ranks. A report now counts only if the rank is 2.5 times slower than most other pods, and that run
has no fallback. Other mistakes, in the order in which runs showed them:

| Symptom | Cause | Change |
|---|---|---|
| Jobs fell back 1 ms after they arrived | The sum was still high after a pause. | The last chunk must be slow too, and a pause of over 500 ms is forgotten. |
| 2 ms prompts on a slow link took 530 to 610 ms | The RPC and the load each used up a timeout. | Lateness counts from the dispatch, against the pace that the ranks stated and the lateness of other hosts. |
| Handoffs fell back for their deadline just before they ended | They were 1 ms overdue, and a long request made the schedule tight. | A handoff must be 300 ms overdue. |

## Real bytes
The simulator hid the largest cost. 300 MiB handoffs at 43 turns/s on 32 vCPUs, with 3 pods of 8 ranks
and 9 workers; one run of 100 s each, with 31 to 88 affected requests for each kind.

| | One thread receives, and the device reads | 4 threads receive, and 4 read |
|---|---|---|
| Within 500 ms: kill, pause, slow compute, slow link | 100, 72, 65, 64% | 100, 96, 97, 90% |
| Within 1 s, the worst kind | 92% | 100% |
| End of prefill to end of transfer, p99 | 633 ms | 48 ms |
| Read of the state, p50 and p99 | 61 and 483 ms | 14 and 81 ms |
| A second attempt's time, p50 | 0.76 P | 0.32 P |
| Local prefill's time, p50 | 2.8 P | 2.0 P |
| TTFT of all requests, p50 and p99 | 393 and 2,257 ms | 281 and 1,536 ms |

The two changes were not run separately, but the third row belongs to the receive threads and the
fourth to the readers. One thread receives about 2 GB/s on a busy machine, which is no faster than
local prefill. Hashing the state on the device took a third of P, where a GPU would take under 1 ms.
Five of the seven remaining misses had dropped their second attempt or not started one. One cause was
a rule that rejected a pod if any of its ranks had recently been slow, and that rule is gone.
