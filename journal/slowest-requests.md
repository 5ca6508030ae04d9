# The slowest requests in flight, with real step times

## Problem
On the target fleet at 80% load, [fault goodput](where-the-time-goes.md) was 76 to 81% for a quarter of the hosts, 82 to 88% for a slow
link and 89 to 94% for slow compute. `simulate_rescue` had shown 99% for the last two, because its steps took 5 ms. With steps of
2,048 tokens, or 225 ms, and overlapping faults, it reproduces the real figures and their causes. These are now its defaults or options.

`simulate_rescue 32 1 18 CASE --fault-interval-ms 1600`, seed 1, before any change. The quarter has 3 faults, 8 s apart.

| Fault | Within 500 ms | Misses | Their timelines |
|---|---|---|---|
| Kill, pause, MTU black hole | 95.2%, 98.4%, 97.7% | 18 queued, 1 rescued twice | All gateways rescue in the same millisecond. Two choose one idle rank, and a second attempt never overtakes another. |
| A quarter of the hosts | 80.1% | 53 queued, 17 rescued twice | The same. Also, a rank's published urgent wait had run out, although it had since started two more steps. |
| Slow link | 82.5% | 56 of 65 rescued after 400 ms | A load has nothing to measure until its first step ends, 225 ms after its wait in the queue. On a connection that an abandoned load still clogs, it hears nothing at all. |
| Slow compute | 90.3% | 71 of 73 rescued after 400 ms | A step is 250 ms late only 531 ms after its start. |

## What is possible
- **A quarter of the hosts.** About 220 requests need a device within 200 ms, and about 77 ranks are idle. But 200 decode workers add
  only 0.67 of a prefill, which is in time for prompts of up to 300 ms, and a quarter of the busy ranks end their open steps within 150 ms.
  So the capacity exists if short prompts take decode workers. The following overload does not matter, because second attempts go first.
- **A slow link or device.** A handoff's own evidence comes too late whenever it has a full step. The eight ranks of its pod
  together show the fault after about 300 ms. A pod that is one tensor-parallel instance has no such evidence.
- **A second fault.** `timed_fleet.json` kills one of 64 pods every 200 ms, and a second attempt runs for 600 ms on average. So about 5% of
  them are killed too, and half of those lose more than the budget. That bounds kills at about 97.5%, and pauses every 400 ms at about 98.5%.
- **A long first turn of an agent.** First turns take a third of the ranks' time, so a pod at 63% load runs 1.7 of them, and about 64% of those have
  over 1 s of progress. That is 1.1 of the 69 affected turns of a kill, so session goodput cannot exceed about 98.4%, which is the measured figure.

The last two are estimates from the traffic, not runs. Both bounds come from the rule that no block of an abandoned attempt is used. If a second
attempt could keep the verified prefix, it would lose at most a step, and both would vanish. We did not build that, and did not work on the agents' case.

## Each change by itself
The same command with seed 2, and temporary switches. Each cell is one run of 320 to 990 affected requests, so it varies by about 2 points.

| Change | Fault | Without | With |
|---|---|---|---|
| A second attempt that learns of a wait on arrival is placed again, at most twice, as a first one is | a quarter | 77.5% | 94.4% |
| A published urgent wait lasts as long as the queue | a quarter | 77.5% | 87.4% |
| After a large loss, local prefill of a rescued request counts 300 ms less | a quarter | 77.5% | 88.7% |
| Silence is expected to last twice as long again. With once, it cancelled out against the device's progress | slow link | 85.0% | 94.9% |
| Failed handoffs on two instances impair their pod | slow link | 85.0% | 92.2% |
| Overdue steps on two instances do | slow compute | 89.9% | 99.1% |

Avoiding silent pods was measured only on top of the first three, with seed 1: 341 affected requests and 9 double rescues became 229 and 1.
Three changes have tests and no run of their own: avoiding impaired pods, leaving an instance that does not answer a second attempt within 100 ms,
and not projecting a link's rate during a pause. The last had discarded a nearly finished prompt after a pause of 125 ms.

## Result
`simulate_rescue 32 1 24 --fault-interval-ms 1600`, and 4 faults for the quarter. Neither seed was tuned to. Seed 8 has the final code; seed 7
precedes the grace period after a readmission. *Other* counts fallbacks of requests that met no fault, of 24,000 to 34,000.

| Fault | Before, seed 1 | Seed 7 | Seed 8 | Other: before; 7; 8 |
|---|---|---|---|---|
| None | | | | 0; 0; 0 |
| Kill | 95.2% | 100% | 99.3% | 0; 0; 0 |
| Silent kill | not run | 100% | 99.3% | ; 0; 2 |
| Pause | 98.4% | 99.0% | 100% | 0; 14; 7 |
| Partition | not run | 100% | 100% | ; 7; 0 |
| Frozen data path | not run | 100% | 99.6% | ; 0; 1 |
| Slow link | 82.5% | 99.2% | 99.6% | 0; 0; 0 |
| 15% loss | 97.1% | **98.8%** | 99.5% | 10; 33; 11 |
| MTU black hole | 97.7% | 99.7% | 100% | 3; 18; 14 |
| Slow compute | 90.3% | **98.3%** | **97.4%** | 1; 2; 3 |
| Repeated pauses | 96.3% | 99.5% | 99.8% | 0; 0; 0 |
| A quarter of the hosts | 80.1% | 99.4% | **97.5%** | 11; 31; 8 |

The other fallbacks have risen. Those that we read were on a pod whose fault had just ended. One request of the quarter with seed 8 got an error, and
is not in the share; in another run, that was a refusal. The bystanders' p99 was 1,630 to 1,810 ms, before and after.

**Real processes** ran only earlier versions, and on starved machines. A quarter of `timed_fleet.json` had 4 CPUs; the last run had dispatch delays of 100 ms.
The full scenario ran once each with seed 601, while the hypervisor withheld 527 and 990 CPU-seconds. No run had a false verdict.

| | Quarter: before | After, seed 1 | After, seed 2 | Full: before | After |
|---|---|---|---|---|---|
| Pause | 97.4% | 100% | 98.8% | 94.4% | 71.4% |
| Partition | 94.4% | 100% | 93.5% | 97.0% | 72.0% |
| Frozen data path | | | | 99.8% | 19.8% |
| MTU black hole | 92.9% | 100% | 100% | 91.7% | 88.1% |
| A quarter of the hosts | 83.3% | 100% | 79.2% | 46.4% | 98.2% |
| Kill | 93.8% | 99.0% | 99.0% | 86.5% | 97.6% |
| Silent kill | | | | 28.0% | 91.3% |
| Slow link | 83.2% | 97.1% | 96.4% | 1.3% | 98.9% |
| Slow compute | 88.4% | 93.7% | 98.6% | 92.2% | 97.2% |
| Repeated pauses | 93.3% | 90.0% | 100% | 95.7% | 99.7% |
| Fallbacks without a fault; refusals | 4; 0 | 2; 0 | 4; 0 | 202; 5,999 | 62; 1,553 |

The full runs fell behind in different phases, with dispatches up to 900 ms late, so they compare nothing. We attribute that to the withheld time, and did not prove it.

**The final code,** dd2a64a, ran the full scenario once, with seed 602 and 7 CPU-seconds withheld. Its worst kinds were kills (95.3%) and pauses (96.1%),
which are no better than before. A quarter of the hosts gave 97.5%, a slow link 99.3% and slow compute 97.4%; docs/benchmarks.md has the others.
Of the 78 misses, 42 were rescued again over 330 ms later, apparently after another fault, and 18 were slow local prefills. No old run alternated with it.

## What failed
| Option | Result |
|---|---|
| Sample 128 instances for a second attempt, not 24 | 95.2% against 96.9% for the quarter. All gateways then choose the same best rank. |
| Rescue from a suspect pod after 62 ms, not 125 | 15 needless fallbacks in a run of pauses. |
| Use the outlier detector's suspicion as the pod's evidence | 96.5% for a slow link. With overlapping faults, a pod becomes suspect only after about 750 ms. |
| Project the slowdown that the siblings have measured | 90.3% for slow compute. An open step gives only a lower bound. Assuming 4 gave 96.1%. That is close to the fault's 5; other slowdowns were not run. |
| Count silence as a symptom | 100% for the quarter with seed 1, against 98.1%. But requests then leave a pause of 175 ms, which the timeout is meant to absorb. |
| Give a long prompt its second attempt although a later fallback might be too late | Accepted requests failed in `BurstOnSharedCpus`, also if only the margin was dropped. So such prompts still end in local prefill, and lose about 1.3 s. |
| Impair a pod without a later success elsewhere | When all devices slowed down at once, a request moved to an equally slow pod, and `SuddenSlowdown` had a failed request. |

**Wrong guess:** we blamed the slow link's late rescues on the allowance for jitter again. It was 0 in every timeline that we read.

## What remains
Slow compute misses 99%, because a slow step cannot be seen before it is overdue, and its length not before it ends. The quarter's misses
are mostly two local prefills on one decode worker, where a rescued request has no priority.
