# What an idle fleet costs

## Problem
64 pods x 8 ranks, 200 decode workers and 8 gateways idled on 1.7 cores; the target is under one.
We had estimated 0.3 cores for 15,360 heartbeats a second. `perf` showed why that was wrong: on a
virtual machine a wake-up costs far more than the message. `finish_task_switch` and the wake-up of
the receiver took about 38% of both the ranks' and the trackers' time.

## Options
CPU of all nodes over 6 s, from `schedstat`, one run each on a busy machine. Each row after the
second adds to the one above it.

| Change | Trackers | Ranks | Decode | Total |
|---|---|---|---|---|
| None (three runs) | 0.57-0.60 | 0.90-1.00 | 0.14 | 1.63-1.76 |
| Idle ranks send every 300 ms, and trackers wait 700 ms for them (dropped) | 0.42 | 0.42 | 0.16 | 1.05 |
| Periodic timers fire at multiples of their interval, so a machine's processes wake together | 0.38 | 0.72 | 0.16 | 1.31 |
| Trackers answer a rank once a second instead of twice | 0.34 | 0.67 | 0.16 | 1.22 |
| Heartbeats every 150 ms with a 550 ms timeout; leases renewed every 450 ms | 0.27 | 0.49 | 0.10 | 0.91 |

## Choice
The slower idle heartbeat failed three tests that require a verdict on a paused pod within 600 ms,
and it still missed the target, so it was dropped without a commit. The chosen settings keep the
400 ms for which a rank may stall without a vote. They delay a `dead` verdict by 25 ms on average,
which affected requests do not notice: their own 300 ms silence timeout fires first.
