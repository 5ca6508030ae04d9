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
request fell back after 510 ms, and the rank served again about 100 ms after the thread resumed. With a
busy loop on every core for 50 s, the report caused 5 fallbacks in 4,273 requests.
