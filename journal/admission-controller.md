# One admission controller

## Problem
The gateway had three limits and two rounds of dispatch, with about 30 constants. One limit ran only under
`up`, and a pod that had left switched another off. They trusted nominal costs, so accepted requests still
failed on busy CPUs, and refusals at the onset of an overload took hundreds of milliseconds.
[overload.md](overload.md) has the collapses that a replacement must survive.

Three requirements pull against each other:
- A burst must be able to put 400 transfers in flight on one pod.
- Where CPUs are the bottleneck, only a few requests for each CPU may run, although ranks are idle.
- A failed host or a slower network also makes first tokens late, and must not cause refusals.

## Method
The cluster simulator has no shared CPUs, so we wrote a queueing model (`tests/unit/policy/queueing_model.h`).
Its ranks share CPUs, which lose half of their throughput at 25 requests each. Real runs used machines with
8 vCPUs, which the load generator shares: a *quarter fleet* (128 ranks, 50 workers, 2 gateways, 1 KiB for each
token), and *full size* (6 ranks, 5 workers). Single runs differ by about 10%.

## Three designs
- **Delay threshold.** Refuse while the predicted wait plus the measured lateness exceeds 1 s.
- **Adaptive limit.** Refuse above a limit on open requests, which rises and falls with their lateness.
- **Limit and queue** (chosen). The same kind of limit, but the excess waits in the gateway, and the
  predicted wait decides on refusals.

Three seeds each. Goodput is a share of the capacity. The first two designs are in the commit "Try excusing
late hosts, and compare simpler admission designs", with the program that prints this table.

| Case | Delay threshold | Adaptive limit | Limit and queue |
|---|---|---|---|
| Ranks limit, 10 times the capacity: goodput | 1.00 | 1.06 | 0.97 |
| CPUs limit, 3 times: goodput | 0.01, and 17,303 failed | 0.94 | 0.97 |
| Ranks limit, a burst of 2.5 s of work: refused | 0 | 80% | 0 |
| CPUs limit, a burst of 3 times for 0.5 s: refused | 0, and 2,419 failed | 67% | 0.4% |
| 150 ms more latency at 70% load: refused | 0 | 92% | 0 |
| Every rank 5 times slower, 80% of that capacity: refused | 42% | 80% | 3.4% |
| CPUs limit, a slow rise to 1.2 times: goodput | 0.03 | 0.94 | 0.70 |
| CPUs limit, 1.5 times from a cold start: goodput | 0.02 | 0.94 | 0.76 |
| 32 ranks on 2 CPUs, 3 times, 4 s timeouts: failed | 279 | 3 | 17 |

The threshold acts after the collapse. The adaptive limit is best when load really is the cause, and useless
when it is not. The last three rows are what the chosen design pays. The model has no decode workers, whose
own admission refuses most requests like those that fail in the last row.

## How tight the limit should be
The target is twice the service time plus a tolerance. Quarter fleet at 3 times the capacity, one run each.
The last row is from a later run, in which 20 ms gave 1,007 turns/s and 46 ms.

| Tolerance | Good turns/s | Refusal p99 |
|---|---|---|
| 150 ms | 637 | 331 ms |
| 50 ms | 864 | 82 ms |
| 20 ms | 1,165 | 37 ms |
| 8 ms | 933 | 22 ms |

We chose 10 ms. **Wrong guess:** we expected a generous target to cost only latency.

## Telling load from other lateness
A tight limit that is always on failed twice. One throttled host of four filled it, so bystanders waited 1.4 s
and 420 were refused. And when the network went to a 20 ms round trip with 1% loss, it cut the throughput
from 125 to 30 turns/s.

| Attempt | Result |
|---|---|
| Raise the target when the limit reaches its minimum | Gateways outbid each other. One raised its target, starved the next, and that one raised its own: goodput 0.14 in the model, and 620 turns/s instead of 1,200 in a real run. |
| Test a doubled target periodically, and lower it if latency follows | The same, 0.15. A gateway's own test cannot see that it takes the throughput from the others. |
| Raise it when the throughput halves | 0.97 together with the next row, but 30% refused at 80% load with a long round trip. |
| Do not count the overdue requests of a host that is late while others are on time | Fixed the model's case. With a tolerance of 10 ms the real run still refused 327 requests. Looser versions favoured the gateway with the highest limit, which had the most outliers. |
| Loose target unless arrivals rise by half, or it is missed (chosen) | No refusal in the same real run, and bystanders at 43 ms. It needs no knowledge of hosts. |

The commit named above has the third and fourth. The lesson is that one gateway's latency cannot show its cause,
but its arrival rate can: load that has not risen is not the cause. Halved throughput at a low limit remains as
the exit for a fleet that becomes slower during an overload.

## What each further rule fixes
| Rule | Without it |
|---|---|
| The tight target stays until nothing is held | The end of a burst released its whole queue: p99 8.6 s instead of 1.0 s in the model. |
| Throughput counts at most one device for each sample | One early first token made a cold gateway start 70 requests on 4 CPUs, and 20 failed. |
| During a burst, requests that would queue on a rank pass the limit | A storm had 16 to 34 transfers in flight instead of 460. Applied at all times, it let every rank stay busy: goodput 0.01 from a cold start. |
| An unparsed request is refused on a forecast at most 1 s old | One huge forecast refused everything on an idle fleet for over 20 s, in simulator seed 45931. |
| A request is short by its nominal time, and only other short ones get it refused | 35 of 131 tiny requests were refused beside a batch of 600, because a busy worker's slowdown made them look long. |
| Workers replace only lost ranks, and only without queued fallbacks | Not measured alone. Unconditional overflow would spend the reserve for faults on ordinary overload. |

## Result
Three runs each, alternating with release 554d556, with `decode_step_us` at 0. The onset is included.

| Good turns/s; refusal p99 | Release 554d556 | Now |
|---|---|---|
| Quarter fleet, 1,680/s | 1,180 to 1,329; 62 to 183 ms | 1,218 to 1,335; 9 to 12 ms |
| Quarter fleet, 3,600/s | 1,061 to 1,215; 203 to 277 ms | 1,068 to 1,200; 11 to 14 ms |
| Quarter fleet, 12,000/s | 442; 7.7 s; 84 failed (one run) | 435 to 490; 106 to 127 ms |
| Full size, 60/s | 19.5 to 20.3; 4 ms | 18.7 to 19.2; 5 ms |

At full size with the default decode step, 3 and 10 times the capacity gave 86% and 83% of the 18.5 turns/s
that the cluster completes. No accepted request failed in any run of the new code, and refusals ended within
0.3 s of the overload. We did not find why full size lost 5%.

The whole fleet on 32 vCPUs, in the same way, with 10 s of overload:

| | Release 554d556 | Now |
|---|---|---|
| Turns/s at 7,000 offered, taken as the capacity | 4,783 to 5,049 | 4,472 to 4,686 |
| Good turns for each CPU-second in that run | 149 to 166 | 164 to 171 |
| Good turns/s at 3 times the capacity | 3,686 to 3,840, or 74 to 79% | 4,344 to 4,416, or 94 to 97% |
| Refusal p99 | 509 to 629 ms | 26 to 29 ms |

The capacity is 7% lower although a turn costs less, so the tight target probably leaves CPUs idle at a mild
overload. A larger tolerance would trade that against the refusals' time, which still misses 20 ms.

## What remains
- An overload that creeps up, or is there from the start, runs on the loose target until that is missed. Where
  CPUs are the bottleneck, that costs a few seconds of slow responses.
- A cold gateway holds part of its first burst, and may refuse that part a second or two later.
- On one machine, refusing takes the CPUs that accepted requests need. At 10 times the capacity the load
  generator used 3.3 of 8 vCPUs and the gateways 1.5, so no controller could reach 90% there.
