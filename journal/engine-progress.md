# The stall bound without help from the caller

## Problem
In 554d556 a load's stall clock started with its first chunk, or when the caller called
`announce_first_block`. Only our own cluster did that, and only it had a watchdog for hung compute.
With the library alone, two loads waited for the whole 30 s timeout: one whose engine never published,
and one that was fully published but queued behind another load on a 4,000 B/s link.

## Options
Only the last was built. The others fail a case that we could name beforehand.

| Option | Why not |
|---|---|
| Start the clock with the load | A request that queues for 2 s behind a long prompt falls back, on a healthy rank. |
| The source sends an announcement at the first `publish` | It queues behind payload, so it is late exactly when it is needed. It says nothing about a hang. |
| Pongs carry a progress counter, and the loader judges | The timeout then belongs to the loader, but only the source knows how long its steps are. A router needs the same judgement with no load at all. |
| **The clock runs from the start, and only a pong restarts it** | |

Silence now counts against the load, where it used to count for it. A pong restarts the clock only if
it says that this load has no published byte and that the engine is not stalled. It restarts it at the
time of the *ping*, which it echoes, so a pong that sat behind payload gains nothing. A connection with
a waiting load is pinged every 50 ms even while payload flows for other loads.

The engine's side is one atomic increment. The I/O thread samples it every 25 ms, and only while work
is pending, on the clock that stops while the process is paused.

| Simulated, default options | 554d556 | Now |
|---|---|---|
| The engine never publishes | `timeout` at 30 s; pod approved | `stalled` within 2 s; pod suspected |
| Published, behind a load at 4,000 B/s | `timeout` at 30 s | `stalled` within 2 s |
| A hang after 3 s of progress on other work, in 15 phases | not run | all within 1.9 s |

## What we got wrong
- **A stall has to outlive its work.** Consumers cancel a stalled engine's offers, so it has no pending
  work a moment later, and its data path passes a probe. The stall now lasts for one more timeout unless
  there is progress, and consumers' probes fail meanwhile. It does not last for ever, because an
  excluded engine gets no work on which to show progress.
- **A pong has to name the loads that it has sent bytes for.** The first version listed only loads with
  unsent bytes, reasoning that sent bytes arrive before the pong. A relay that dropped chunks and passed
  pongs kept a load waiting until its deadline.

## Verdicts and running loads
A fault of the trackers can produce a verdict against every pod, which used to cancel every load. Our
first fix ended a load under a verdict after 100 ms of silence. That took the fallback on a killed
rank's paused siblings from under 5 ms to 115 ms. The loader now also probes the pod's ranks when a
verdict arrives. A killed rank refuses within a round trip, which confirms the verdict, and that case is
under 5 ms again. A pod that answers keeps its loads.
