# The overdue limit, and a gateway's own CPU

## Problem
Instances publish their queues, so the controller only has to cover shared bottlenecks. It counts the
requests whose first token is overdue. Lateness that load does not cause must not cut the throughput,
and load must not collapse it.

Runs are cases of `tests/benchmarks/measure_stability.py` on the whole fleet and 32 vCPUs, one run each.
The hypervisor withheld 0 to 16 of those CPUs, which hid small differences.

## Two controllers that failed
| Design | Result |
|---|---|
| Predictions follow the devices' slowdown; 300 ms of tolerance; every request is parsed | 145 turns for each CPU-second, against 162 for 0.2.0. `busy_cpus`: 5,328 refusals, against 3,632. `fleet_overload`: 44,320 failed. |
| Predictions at the base speed; a learned usual lateness plus 50 ms; slow start | 1,150 to 1,270 turns/s on a quarter fleet at 3 times its capacity. With about 8 CPUs withheld, the whole fleet throttled itself beside idle CPUs: 34,970 refusals in `busy_cpus`, 21,809 of them over 1 s after it, and 48,168 in `slow_ranks_3000`. `fleet_overload`: 27,411 failed. |

The second limit was the present throughput times the tolerated lateness. More lateness lowered the
throughput, which lowered the limit, and nothing was learned while requests were held.

**Wrong guess:** we blamed the collapse on the limit. A saturated gateway's loop had long passes, and
accepts 64 connections in each. Clients waited up to 11 s in the kernel, where no controller sees them.

## What was tried
`fleet_overload` with 6 s of overload. 0.2.0 delivered 4,200 first tokens a second, with refusals in 29 ms.

| Change | First tokens/s | Failed | Refusal p99, ms |
|---|---|---|---|
| The peak throughput, and 250 ms | 2,600 | 9,118 | 14,126 |
| The same, and fewer polls while many are overdue | 3,100 | 8,305 | 14,540 |
| 4 starts in each pass of the loop, with and without fewer polls | 2,500 and 2,700 | 0 | 223 and 524 |
| The same with 50 and 10 ms | 3,000 and 2,900 | 0 | 546 and 159 |
| 1 start in each pass, and 250 ms | 3,000 | 0 | 110 |

We kept one start in each pass, and dropped the fewer polls. The tolerance is 75 ms above the lateness
of the fastest tenth, with at least 32 overdue requests. At 20 ms, `busy_cpus` delivered 2,100 turns/s
instead of 2,500. At 250 ms, a backlog drained at 4,300 instead of 4,600. A minimum of 16 held bystanders
for up to 600 ms behind one slow pod. A slow start from 8 devices instead of 16 refused bursts.

## What else these runs found
- Fallbacks without a fault: a prefill agent counted a gateway's idle silence against its next request,
  and closed the connection.
- The one promise violation that we reproduced under `busy_cpus` was the checker's: it required an offer
  for a cancelled second attempt. The records of two earlier runs, with 14 and 28, were not kept.

## What remains
A turn costs a gateway 1.5 ms instead of 0.8, so 8 gateways saturate before the ranks.
**Wrong guess:** we took the refusals of `busy_cpus` for a lack of CPUs that no design avoids, because 0.2.0 refused
6,668 in one run. On a quiet machine it refused none in three, while this version delivers about 2,500 turns/s
beside the busy programs.

## Late turns at three times the capacity
Goodput was 80 to 84% of the capacity at that load, and over 90% at ten times. Each second of a run showed two causes beside the onset.

- Short prompts kept overtaking a long one, for up to a fifth of its deadline. It then waited 2.7 s under a limit of 1 s.
- The limit alternates between 500 ms and 1 s at this load. While the queue grew from one to the other, the overload seemed
  to have ended, and the next arrivals got the 3 s of a new burst.

These runs had 8 ranks and 4 decode workers. Each cell is one run.

| Goodput over capacity, by seed | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 89% | 90% | 87% | 89% |
| Overtaking adds at most the wait limit | 86% | 92% | | |
| Also, an overload lasts for at least `max_queue_wait` after a long wait | 90% | | | |
| **Also, overtaking adds at most half of the limit** | 96% | 87% | 89% | 93% |

The rest is lost in the first 3 s, which are admitted as a burst.
