# Silence quarantines a pod; only longer silence makes it dead

## Problem
550 ms without a heartbeat was a final vote. TCP alone can cause that: two losses of one segment take
600 ms at the default retransmission timeout. Saturated links got `dead` verdicts on real machines, and
four simulator seeds got one from a fault of a tracker.

## Decision
- 550 ms of silence quarantines. New loads stop as early as before, but the incarnation and its offers stay.
- `dead` needs 1.5 s without a heartbeat and without a passed probe. Promise 2 allows little more.
- An overdue rank gets a probe on a new connection every 150 ms, which stays open for 1.5 s. It names the
  process, because otherwise a successor at the same address would keep a lost rank alive.
- A tracker's `dead` report becomes `quarantined` once the pod is back but cannot be admitted. Before, votes
  that single trackers cast seconds apart added up to a majority.

Datagram heartbeats would avoid retransmission delays, but need a second protocol and its own
authentication. We did not build them. Control sockets already ask for priority, which a plain queue ignores.

## Measurements
One pod of 8 ranks, 3 trackers and 8 consumers that load 4 MiB repeatedly, in three network namespaces. The
middle one has `tbf` or a random nftables drop; this kernel has no `netem`. It has `TCP_RTO_MIN_US`, and BBR
as its default. The machine was busy. Each run lasts 60 s. Cells are `dead` verdicts / runs.

| Link | 0.2.0 | Two stages | With the last rule | With a Reno start, until loss | [Until loss or queueing](congestion-control.md) (final) |
|---|---|---|---|---|---|
| 15% loss each way | 2 / 3 | 0 / 3 | | 0 / 4 | 0 / 6 |
| 32 Mbit/s, 400 ms queue | 2 / 3 | 0 / 3 | | 0 / 4 | 0 / 6 |
| 32 Mbit/s, 1 s queue | 4 / 3 | 0 / 3 | | 2 / 4 | 0 / 6 |
| 4 Mbit/s, 400 ms queue | 22 / 3 | 2 / 7 | 8 / 12 | 0 / 4 | 0 / 6 |
| 1 Mbit/s, 400 ms queue | 3 / 3 | 7 / 7 | 30 / 8 | 12 / 4 | **19 / 6** |

At 1 Mbit/s the heartbeats and probes alone overload the link, and **the pod is still declared dead**. The
first two variants then mostly leave it dead for the whole run, which counts once. A complete cut was
quarantined after 0.52 s and dead after 1.47 s; 0.2.0 had it dead after 0.57 s. In the simulator, with a
200 ms retransmission timeout, 10 minutes at 15% loss gave 79 verdicts before, and no vote for `dead` now.

**Wrong guesses,** each without a gain at 4 Mbit/s, and removed: no consumer probes of a quarantined pod
(4 / 4); that with 64-byte probes (2 / 4); ending `dead` at the lost rank's first heartbeat (24 / 12).

## The four seeds
| Seed | Cause | Fix | Test |
|---|---|---|---|
| 95848 | A tracker noticed its isolation after 275 ms, but 150 + 253 + 200 ms exceed the timeout. | It notices after 160 ms, which a `static_assert` relates to the timeout, and pings watchers sooner. | `LoneTracker.BriefPartition...` |
| 82657 | A tracker that never had a watcher took itself as proof that its network works. | A vote against a wholly silent fleet always needs a watcher. Without one, nobody holds a lease from it. | `LoneTracker.PartitionBefore...` |
| 566101, 770983 | After a pause, a tracker read a death from seconds ago, and voted against the host's other pod, which had since recovered. | For 2 s after a long pause or isolation, evidence applies to its own pod only. | `PausedTracker.*` |

The last fix has a price: if a majority of the trackers resumes just as a pod dies, its host is not excluded.

## The checks
Seeds 1 to 100,000 pass with stricter checks. Packet loss no longer justifies `dead`. A retransmission excuses
a late request only if it shifted the worker's deadline or followed the first token, as in 0.1.0, and must
also lie on that request's path. A pod that is gone no longer excuses a late verdict. We tried to remove the
rule for a pod that exits while the trackers cannot hear it, but seeds 10219 and 19404 show that verdict to be
true. The rule now needs a fault that lasted until near the scale-down.

Unit tests that expected `dead` within 600 ms of silence now expect `quarantined` in that time, no lease from
then on, and `dead` within another second.
