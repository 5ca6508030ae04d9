# The whole fleet on real machines

## Problem

The earlier run on 139 machines left the links almost idle, so it could not show what happens when
payload competes with heartbeats and probes, or when the survivors of a fault have little spare bandwidth.
These runs were made by a checker who wrote none of the code, except the one on 21 machines.

## Method

64 pods of 8 ranks, 200 decode workers, 4 gateways and 3 trackers ran on 140 virtual machines, started
with the role commands. Each pod had its own 2-vCPU host, and the decode workers shared 64 more. Each run
sent the same 160,449 requests in 160 s: 1,000 turns/s, 1 KiB for each token, and a mean of 2,400 input
and 20 output tokens. A prefill host sent 38 MB/s (the median) on a link limited to 80 MB/s. Traffic went
through tunnels that use the machines' CPUs, and the machines' speeds differ by up to 2 times.

The faults came from outside, one after another: one host's link at 32 Mbit/s for 15 s; 15% loss of one
host's outgoing packets for 15 s; 16 of the 64 prefill hosts partitioned for 10 s; 4 pods killed, and started
5 s later on spare machines; and 20 s of a 20 ms round trip with 1% loss between all machines, the
client included. `kvhandoff report` checked each record, with clocks aligned within 55 ms.

The record lists the slow link as `throttle_data` and the 15% loss as `drop_large_packets`. It lists no
fault for the 1% loss, so any verdict in that period counts as false.

## Every run

No request failed and no output was wrong in any of them. Violations are after the two corrections under
"Errors of the measurement".

| Run | Commit | Prefill links | Faults | Refused | Fallbacks | False verdicts | Violations | Slow link, within 500 ms |
|---|---|---|---|---|---|---|---|---|
| 21 machines, 8 pods, 12,520 requests | development | not limited | no kills | 300 | 65 | 5 dead | 0 | 45 of 51 |
| Warm-up, 20,096 requests | 60e052c | not limited | none | 0 | 85 | 1 degraded | 0 | |
| A | 60e052c | not limited | all | 0 | 515 | 3 dead, 4 degraded | 0 | 24 of 25 |
| B | ef4f3dd | not limited | all | 0 | 367 | 2 dead, 2 degraded | 0 | 32 of 34 |
| C | ef4f3dd | not limited | all | 0 | 419 | 2 dead, 3 degraded | 0 | 33 of 36 |
| D | ef4f3dd | not limited | none | 0 | 215 | 1 degraded | 0 | |
| E | ef4f3dd | 80 MB/s | all | 0 | **13,577** | **59 dead, 137 quarantined, 409 degraded** | 0 | 11 of 21 |
| F | ef4f3dd | 80 MB/s | none | 0 | 447 | 0 | 0 | |
| G | 1cf8a8e | 80 MB/s | all | 0 | 624 | 3 dead | 0 | 26 of 33 |
| H | 1cf8a8e | 80 MB/s | all | 0 | 666 | 3 dead, 1 quarantined | 0 | 18 of 24 |
| I | 1cf8a8e | 80 MB/s | none | 0 | 566 | 1 degraded | 0 | |

In the run on 21 machines, all 300 refusals came in the first 4 s of the 20 ms round trip, when admission
took a higher base latency for congestion. That is fixed: no later run refused a request. The false `dead`
verdicts on the slow link are not fixed. Smaller probes left 2 or 3 in every run, where there were 5.

## A lost rack started a cascade

We assumed that these machines' links carry 80 MB/s, and measured them only after run D. With plain TCP
from 44 hosts at once, the median was 336 MB/s (109-543). Runs A to D had therefore used about a ninth of
each link, and looked good. Their only symptom was that one healthy pod, `pod/6`, was degraded during
every partition. Our first guess was a slow machine, but it was over 75% idle before the faults.

With the links limited, run E never recovered from the partition. In the 75 s after it, 13% of requests fell
back, and each of the 64 pods got a false verdict at some time. The verdicts moved through the pods in the
order of their names: 5, 6, 60, 61, 62, 63, 7, 8, 9, 0, 1, 10.

`RankSelector` started its search at a random pod, and took the first idle one in name order. A pod that
followed k unusable ones thus got k + 1 shares. Its ranks stayed idle, because its link was the bottleneck.
The busiest pod got up to 172 requests a second where a fair share was 21. Its heartbeats queued behind
payload, it was excluded, and the next pod inherited its load too. `pod/6` follows `pod/59`, the last
of the partitioned pods.

"Spread the requests of unusable pods over all others" (1cf8a8e) shuffles the search. It is the only change
between runs E and G: the busiest pod got at most 41 requests a second, and false verdicts fell from 605 to 3.
The simulated seeds and the random-fault runs below had not shown this defect.

## Result

Two runs at 1cf8a8e, pooled. Each p99 and time is that of the worse run, and bystanders are compared
with a third run without faults.

| Fault | Affected | Refused | Within 500 ms | Within 1 s | Added TTFT p99, ms | Raw TTFT p99, ms | Bystanders p99, ms added | Part of fair share | Back after, s |
|---|---|---|---|---|---|---|---|---|---|
| Link at 32 Mbit/s | 57 | 0 | **77.1%** | 100% | 827 | 828 | -72 | 7.9% | 9.7 |
| 15% loss on a host | 428 | 0 | 99.7% | 100% | 483 | 494 | -32 | **89.8%** | 1.1 |
| A quarter of the hosts partitioned | 494 | 0 | 99.7% | 100% | 462 | 467 | 184 | 0% | 3.6 |
| Pods killed, back at new addresses | 3 | 0 | 100% | 100% | 68 | 318 | 35 | 0% | 1.4 |

None of 320,898 requests was refused, failed or wrong, and no promise was violated. There were **7 false
verdicts**: 6 times `dead` for the pod on the slow link, and one quarantine under 1% loss. The host with 15%
loss is not excluded. No kind has 1,000 affected requests, and the kills have too few for a percentage.

| Period | Requests | Fallbacks | Exclusions | TTFT p50; p99, ms |
|---|---|---|---|---|
| No faults, one run | 160,449 | **566 (0.35%)** | 1 pod degraded by 1 gateway | 62; 448 |
| 20 ms round trip and 1% loss, and the next 2 s, two runs | 45,777 | **136 (0.30%)** | 1 quarantine | 159; 1,169 |

Under loss, the client itself sent 1% of its requests over 1 s late, which the TTFT includes.

The slow link misses the target of 99% within 500 ms, and both periods miss the targets of no exclusion and
at most 0.1% needless fallbacks. Almost all fallbacks without a fault have the reason `slow`. Local prefill
takes only about 2 ms here, which favours abandoning a late transfer; we did not measure this with real sizes.

## Errors of the measurement

- The first check of run A reported 16,858 missing events. The moved pods' event files had the same names
  as those of their first machines, and the collection kept only one of each. With both, there were none.
- The first check of run H reported 137 late transfer starts. The fault list ended the partition when the
  command to heal it returned, 2.3 s after it began, but most links were back after about 1 s. All 176 transfers
  from those pods in that interval had a new incarnation, followed its readmission, and completed. Runs G
  and H now end the partition when that command began, which adds at least 1 s to "Back after".

## Random faults

`scenarios/soak.json` on one 8-vCPU machine, at 140 turns/s. No run had a refusal, a wrong output, a false
verdict or a violation. Every failed request was a broken connection to a gateway that a fault had killed or
reset at that time. Fault counts include each step of a compound fault.

| Commit | Minutes | Fault seed | Faults | Requests | Succeeded | Cancelled by the client | Failed: gateway killed; reset |
|---|---|---|---|---|---|---|---|
| 60e052c | 8 | 2 | 147 | 66,792 | 62,376 | 3,158 | 1,118; 140 |
| ef4f3dd | 20 | 1 | 320 | 167,651 | 156,277 | 8,002 | 2,515; 857 |
| 1cf8a8e | 15 | 1 | 244 | 125,604 | 116,807 | 6,025 | 2,044; 728 |

## Simulated seeds

| Commit | Seeds | Failed |
|---|---|---|
| 60e052c | 700,001 to 800,000 | 770983 |
| ef4f3dd | 1 to 100,000 | 82657, 95848 |
| ef4f3dd | 500,001 to 600,000 | 566101 |
| 1cf8a8e | 1 to 100,000 | 82657, 95848 |
| 1cf8a8e | 500,001 to 600,000 | none |

Each failure is a false `dead` verdict. [The simulator's entry](simulator.md) explains 82657 and 95848, which
have a single tracker. The other two need `failure_domain = "host"`. A tracker resumes from a long pause,
reads old evidence against one pod, and also votes against the current incarnation of that host's other pod.
That vote has no majority, but it repeats the verdict on an incarnation that was already dead. No change
addressed this; 566101 passes at 1cf8a8e presumably because the selector draws other random numbers.
