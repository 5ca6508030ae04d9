# A tracker's restart excluded healthy pods

**Found by** a language model in [a run with 256 pods](../large-scenarios.md), where 384 of 601 false verdicts followed the three restarts.

**Reproduction.** 256 pods of 2 ranks and 100 decode workers, with history loads and no traffic, ran as processes on 2 CPUs, which they
kept 30% busy. Three trackers shared a third CPU. Each tracker in turn was killed and started again within 0.5 s. That is five times as many
processes for each CPU as in the large run. The tracker benchmark had missed it, because only one in 64 of its watchers parses reports.

**Cause.** Every watcher dropped the lost tracker's reports, and applied at least four new ones for each pod: joining, healthy, and a new
incarnation from both other trackers. That took about 15 ms in each process, mostly in `malloc` and cache misses, and all did it at once. Their heartbeats to the
other trackers waited for the CPU. Each overdue rank then got a new probe connection every 150 ms from each tracker, and each vote went to every
watcher. Beyond 512 open probes, further ones were dropped, and their ranks were declared dead without one.

**Fix.** Each row adds to those above it. A cell has the range of three restarts, and the machine's other CPUs were busy.

| | Added CPU-seconds of the nodes | Pods with a false verdict: quarantined; dead |
|---|---|---|
| Before | 9.7 to 10.3, which is saturation throughout | 261 to 346; 23 to 93 |
| A view updates compact entries in place. Every overdue rank gets one probe, and further ones back off and share a limit | 4.7 to 7.1 | 107 to 254; 6 to 37 |
| Ranks get no report that cannot affect a lease | 2.4 to 3.7 | 23 to 45; 0 |
| Ranks take turns to reconnect | 0.9 to 3.6 | 0 to 93; 0 to 1 |
| Decode workers do too, and new incarnations are published at 128 a second (12 restarts) | 0.6 to 5.3 | 0 to 4; 0 |
| A decode worker computes a status only when its verdict changes (9 restarts, three new seeds) | 1.5 to 2.1 | 0; 0, and no vote |

With those three seeds, the old programs quarantined 196 to 356 of the 356 pods in each restart, and declared 18 to 251 dead. The large run was not repeated.

Real faults are detected as fast as before. These are three alternating runs with 128 pods and 30 decode workers, with times in milliseconds:

| | Before | After |
|---|---|---|
| A killed pod is dead | 6 to 17 | 7 to 12 |
| A paused pod is quarantined; dead | 436 to 559; 1,383 to 1,499 | 422 to 522; 1,367 to 1,472 |
| The last of 32 pods that pause at once is quarantined; dead | 525 to 538; 1,474 to 1,492 | 520 to 541; 1,473 to 1,489 |
| The probe connections for those 32 | 1,925 to 1,939 | 1,164 to 1,170 |

**Wrong guess.** Cheaper reports alone would suffice. The feedback has a threshold, and the burst has to stay below it. The last victims were
decode workers, because the scheduler makes the process that has done the most work wait longest.

**Not chosen.** A grace period after a peer's restart would delay the verdicts on real faults.

**Tests.** `TrackerRestart.*`, `LivenessProbes.*`, `RestartOfATrackerCostsAPrefillRankOneReportForEachPod` and `FollowerOfVerdictsGetsNoOtherChange`.

**Cost.** With 32 pods or more, a consumer reaches a restarted tracker up to 1.35 s later, and the tracker is ready that much later. It
reconnects at its next renewal if it loses another one.
