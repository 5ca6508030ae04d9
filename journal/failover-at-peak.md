# Following the slowest affected request

## Problem
Fault goodput has to reach 99% at peak load with 300 MiB handoffs. The first full-size run reached 58
to 88%, although every fallback was queued within 480 ms. So detection was not the problem.

## Steps
Four pods of 4 ranks, a fault every 2.5 s, one run of 30 to 60 s each, on a machine with other work.

| What the slowest requests waited for | Change | Fault goodput by kind |
|---|---|---|
| Local prefill took 3 times its CPU time (median) | | 58-88% |
| We guessed the scheduler | nice 19 instead of `SCHED_IDLE` (compute-priority.md) | 52-88% |
| Page faults: 46% of all CPU time | touch the whole pools at start-up (pool-sizing.md) | 95-100% |
| Refusals of 1 GiB prompts by full workers, which count as misses | gateways prefer workers with free blocks, and do not ask a full one twice | see docs/benchmarks.md |

The same page faults made healthy transfers fall back as `slow` (54 of 320 requests), into a local
prefill that paid the same faults. A window in which reads found 256 KiB waiting in the socket now
counts as the consumer's own slowness.

## Designed in, and not measured alone
- A consumer reports a pod at half its silence timeout. Without that, a frozen rank would be
  quarantined after 300 + 350 ms, and requests queued on its healthy siblings would fall back later
  than 600 ms. They fall back after about 500 ms.
- Two dead ends were avoided by arithmetic. Pure earliest-deadline-first makes a 100 ms prefill wait
  behind a 2 s one. A fixed queue limit at the gateway refuses the 400-request burst of a storm.
  admission.md has the measurements that came later.

## A kill affects almost nobody
A killed pod is excluded within about 10 ms, so at the fleet's size one kill affects one or two
requests. Pooling 1,000 takes hundreds of restarts, and `peak_fleet.json` restarts a pod every 150 ms.
That is a load of its own. In one of six runs the machine fell behind during that phase, and the
fault goodput of kills dropped to 70%. The hypervisor withheld 470 CPU-seconds from that run, against
10 to 323 from the others. We did not separate the two causes. A seventh run, on another machine whose CPU time
for each request had doubled within the hour, fell behind in the same phase. That points at the
hypervisor as the trigger, and at the scenario having no slack for it.

## Against the baseline
At full size, fault goodput is the same as the baseline commit's: 99.6% over all kinds. The tuning
removed refusals (47 of 12,519, now 1 of 47,058) and a third of the median queueing time, and it costs
about 4% more CPU for each turn, for a reason that we did not find. Kills are at 98.9%, just short of
the target. Nine of their ten misses came from one run, and the slowest had fallen back within 10 ms,
so they waited for CPU. A restart touches 5 GiB at normal priority, which is our suspect.

## With default settings
The runs above touched whole pools at start-up. Without that, 0.1.0 was far worse (pool-sizing.md).
With 3 pods of 8 ranks at 60 turns/s, its fault goodput was 41 to 86% by kind, pooled over three runs.
That guest's capacity was about 57 turns/s, so this is more than peak load.

Measuring the capacity took three tries. Good turns under overload overstated it, because long prompts
are refused more often: 88/s had a mean of 2,046 tokens. Converted to the mean length, they understated
it wherever overload made turns slow, and gave "peak" runs at 13 and at 26 to 33 turns/s. Those had
100% fault goodput, which says little. The script now counts every completed turn.

With 4 ranks for each worker, 93 to 96% remained the worst kind's figure. A pod then has more requests
in flight than there are workers, so we expect that two long prompts meet on one. Handing the second to
an idle worker or a healthy rank is untried.

## Later runs
Four runs at 4dcd1ec pooled to 99.4% for the worst kind. All 20 misses were on a slower guest at 41 to 43
turns/s, where the worst kind of each run had 98.8%, 97.6% and 99.6%. Single runs with 9 and 6 workers for
24 ranks had 100% and 93%. The present figures come from the faster guest alone, so we do not claim that
they are an improvement. At df1d4f9 it had 100% for every kind in two full-size runs, and in three of the
fleet at 3,221 to 4,352 turns/s. One storm pair of each size had ratios of 1.01 and 1.15.

In one earlier fleet run at 80% load, local prefill starved the ranks for 18 s of the kill phase, and
12,934 requests fell back as `prefill_stalled`. None was refused, and fault goodput was 100%. Such requests
now count towards `HandoffLimit`, so the same episode could cause refusals. Workers' compute at nice 15
recovered sooner from a burst, but refused twice as many requests in two runs, and was not kept.

## Ten fault kinds and a 500 ms budget
The first ten-kind run at full size was at 90% load by mistake, and each worker had one receive thread.
Only 41 to 93% of the affected requests met 500 ms, by kind, and 85 requests were refused. The capacity
was 53.6 turns/s then. Several receive and reader threads hardly changed it (54.5 turns/s), but they
shortened the rescue. The load differs too, so the runs below do not show what the threads gain alone.

Two runs at 60e052c, at 80% load with one seed, had no refusal, failure or false verdict in 24,820 requests:

| Fault | Affected | Within 500 ms | Added TTFT p99, ms |
|---|---|---|---|
| kill | 67, 70 | 100%, 100% | 220, 127 |
| silent kill | 75, 71 | 100%, 100% | 209, 327 |
| pause | 79, 67 | 97.4%, 98.5% | 552, 566 |
| partition | 76, 87 | 98.6%, 96.5% | 503, 576 |
| frozen data path | 116, 126 | 99.1%, 99.2% | 383, 416 |
| large packets dropped | 130, 167 | 98.4%, 97.6% | 513, 567 |
| host paused | 27, 28 | 96.2%, 96.4% | 515, 513 |
| slow link | 41, 46 | 90.2%, 89.1% | 1,027, 850 |
| slow compute | 53, 51 | 96.2%, 98.0% | 599, 565 |
| repeated pauses | 66, 48 | 92.4%, 97.9% | 675, 541 |

Except on the slow link, no affected request lost more than 675 ms. Their run without faults had 112 `slow`
fallbacks in 12,410 requests while the hypervisor withheld 270 CPU-seconds; we have no such run on a quiet host.
The capacity run, at 90 turns/s offered, marked one healthy pod as degraded for its abandoned handoffs.

## The fleet can still fall behind at 80% load
Five runs of `peak_fleet.json` at 3,650 turns/s, all before "Spread the requests of unusable pods over all others":

| Commit, seed | Faults | CPU-seconds withheld | Refused | `slow` fallbacks | Worst kind within 500 ms |
|---|---|---|---|---|---|
| 10b2b8f, 1 | no | 142 | 6,452 | 13,553 | |
| 10b2b8f, 1 | yes | not recorded | 0 | not recorded | 100% |
| 2d48dcd, 2 | no | 670 | 0 | 8 | |
| 2d48dcd, 2 | yes | 396 | 4,130 | 25,782 | 17.3% (slow link); silent kill 97.7% |
| 2d48dcd, 2 | yes | 270 | 0 | 1,002 | 99.6% (slow link) |

The last three withheld figures include a 28 s run of another scenario. We first blamed the hypervisor
for the first row, but the run that lost the most CPU time was clean, so the total does not predict an
episode. Both bad runs have about 2 to 6 `slow` fallbacks for each refusal. Our untested guess is a feedback loop: a short
stall makes handoffs late everywhere, and their local prefills take the CPU time that the remaining
handoffs need. The slow hosts kept 76% of their share in that run, which fits peers that were late too.
The event files were not kept, so the next step is to repeat the run and read the first second of an episode.

## The fleet on the final code of 0.2.0

The guess that the skew of placement caused the fleet to fall behind was wrong, or at least incomplete.
Three more runs of `peak_fleet.json` after its correction refused 3,912, 838 and 0 requests, with
10,764, 2,679 and 827 `slow` fallbacks. The hypervisor withheld 185, 123 and 25 CPU-seconds from them.
The first fell behind during the slow link, and the second during the kills.

## Rank memory does not explain the late second attempts
We guessed that second attempts with 300 MiB wait for a rank's pool. `simulate_rescue 3 1 25` for silent kills and partitions,
with prompts of at most 8,192 tokens, gave identical figures for pools of 65,536 and 14,400 tokens. The latter is about the default
of the real runs. A rank frees each block on delivery, so a running prompt holds little. The cause on real processes remains unknown.
