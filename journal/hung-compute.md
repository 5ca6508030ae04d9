# A rank whose compute hangs

## Problem
A hung GPU leaves the I/O threads running, so heartbeats, pings and data probes all pass. The running
job hit the 1.7 s stall bound. Jobs queued behind it have no stall clock, and fell back only near their
deadlines, after 9.6 s in one run. The rank's backlog stayed low, so it kept getting requests. A pool
that slow consumers keep full has the same effect.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| The worker gives up when a handoff is 500 ms later than the rank's estimate | For a job that has started, it notices only at the expected end: 1.4 s for a long prompt. It also fires whenever the estimate is wrong. |
| A shorter stall bound | It does not cover queued jobs. |
| The rank cancels its offers after 500 ms without progress | Starved compute looks the same, and can hit every rank at once. Admission reserves time for the fallbacks of one host only. |
| **The rank reports the stall, and each worker decides** | |

A worker falls back only if it would admit the request as a local one. Otherwise the job stays queued.
The first version checked only the worker's local requests, and a review showed that a stall could
then use the time reserved for another host's failure. The rank also reports a backlog of a year, which gateways take as out of service.
That needs no new message on the trackers. It is no verdict, so the pod's other ranks go on.

## Result
`test_source_failure.py` stops one compute thread with `ptrace`. Both the running and the queued
request fell back after 510 ms, and the rank served again about 100 ms after the thread resumed.

## Compute that is slow but not hung
With a busy loop on every core, a rank's compute is 70 times slower, and a worker's 11 times. A slice
still ended every 250 ms, so the first watchdog, which any slice reset, almost never fired. Requests waited
until local prefill would just meet the deadline at nominal speed, and then missed it. The ranks'
backlogs made the gateway refuse everything else.

The watchdog now wants 5 kernels in 500 ms. It counts kernels rather than nominal time, because a tiny
job's fixed cost exceeds its nominal time on a healthy rank. We did not choose a higher count, since
`ContentionLimit` knowingly admits slowdowns near 10 where ranks outnumber CPUs. One run each, with
300 MiB handoffs at 45 turns/s on 24 vCPUs:

| Kernels in 500 ms | Accepted, then failed | Completed while the loops ran |
|---|---|---|
| 1 | 66 | 2 in 30 s |
| 5 (chosen) | 20 | about 16 a second |

Most remaining failures were accepted just before the loops started, when every device was fast.

The 16 a second did not last. Since stalled requests count towards `HandoffLimit` (overload.md), a
10-minute run completes about 1.3 a second, and two such runs failed 5 and 7 of about 770 accepted requests. We infer that the limit
stays at 4, because its target cannot rise above 600 ms and each request takes about 2.8 s. Not fixed.

## Superseded
The watchdog and the backlog of a year are gone. A rank now reports its measured slowdown
([second-attempts.md](second-attempts.md)), and the library bounds a hang
([engine-progress.md](engine-progress.md)).
