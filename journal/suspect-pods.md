# The first second of a slow pod

## Problem
A pod is degraded only after its failures have lasted for 750 ms. Rescues empty its queues meanwhile, so it looks idle.
In the simulator, a pod with slow compute got nearly every new request of that time. The gateway placed each one again on its
arrival, which costs a round trip and an engine step on a real fleet. It also hid the misses among requests that lost nothing.

On real processes, a slow link was the worst kind: 87% and 94% within 500 ms in two runs of 3 pods of 3 ranks at 80% load.

**Wrong guess:** we blamed the allowance for jitter, which the previous faulty host can raise. A log of every forecast showed
it to be 0 in 2,145 of 2,147 lines. The late requests had queued on the slow host, and found out only when their own bytes were due.

## Options
| | Change |
|---|---|
| P | Placement avoids a suspect pod, except for a trial every 100 ms on an idle instance |
| Q | A handoff that is queued on a pod which has become suspect is rescued at once |
| L | A link is slow by the time for which it has limited the load, whatever the device does |
| A | The silence of a data connection still counts after the end of prefill |

Each cell is one run of `simulate_rescue 3 1 120`: the affected requests, and their share within 500 ms.

| | Slow link | 15% loss |
|---|---|---|
| None | 2,993; 99.0% | 2,774; 97.8% |
| P | 2,747; 99.2% | 2,322; 98.2% |
| P, Q | 2,706; 99.0% | 2,367; 97.8% |
| P, L | 2,673; 99.0% | 2,290; 97.6% |
| **P, A** | 2,741; 99.5% | 2,444; 98.0% |
| P, L, A | 2,709; 99.5% | 2,324; 98.0% |
| All | 2,706; 99.3% | 2,317; 98.5% |

With 36 faults of slow compute, P reduced the affected requests from 2,896 to 1,009. About 10 missed the budget either way, so
the share *fell* from 99.7% to 99.0%. Q and L gain nothing beyond noise. With P, they also left the real run at 93.6% against 93.9%.
Neither was committed.

## False degradations
With P, `KeepsPodsOfMachinesThatPauseNowAndThen` failed. Other seeds showed that it had passed by chance before.
In each of 20 false degradations, 6 to 23 of the results were requests that the gateway had placed again for a slow device. They repeated
one published figure from after a pause. Such results now count once in 100 ms.

| Seeds of 64 with a false degradation | Without P | With P |
|---|---|---|
| Each result counts | 14 | 22 |
| One in 100 ms | 1 | 3 |

These runs of P also took short prompts as trials. That made no difference before the change, and was not kept.
The change has a cost: a pod with slow compute becomes suspect later. Each such fault now affects 50 requests, against 28 with P alone and 80 before.

## A slow return overloads a small fleet
Four real runs of `peak_scaled_bytes.json` still had 88% for a slow link and for repeated pauses. The misses came in clusters.
A pod needed up to 9.5 s of trials to return, while the other two had queues of seconds. The next fault came after 6 s. Only one pod of three
can be limited, so the detector refused to degrade the faulty one, and it also dropped the evidence against it.

The simulator had never shown this. With 24 ranks, trials come three times as fast, and its faults were 9 s apart. We gave it 9 ranks,
4 decode workers, and 120 faults of 5 s that are 6 s apart. A cell has the affected requests, their share within 500 ms, and all refusals of 36,207.

| | Slow link | 15% loss | Slow compute | Repeated pauses |
|---|---|---|---|---|
| Before | 2,505; 75.3%; 286 | 2,464; 77.8%; 238 | 3,058; 96.8%; 155 | 2,049; 89.0%; 218 |
| The evidence is kept, so the pod stays suspect | 2,095; 78.3%; 236 | 2,239; 80.2%; 254 | 3,058; 96.8%; 155 | 1,871; 91.5%; 228 |
| **Also, a pod that has passed a trial relieves long queues** | 1,601; 95.6%; 100 | 1,765; 92.2%; 120 | 2,856; 97.3%; 92 | 1,543; 97.8%; 153 |

## Bystanders of slow compute
The changes above raised the bystanders' p99 under slow compute to 2,412 ms, against 1,747 without a fault. The target allows 500 more.
The slowest bystanders are long prompts on healthy pods, which second attempts interrupt again and again.

**Wrong guess:** placement assumes that an idle instance has the typical speed, so we blamed the requests that it sends to the slow pod
and then places again as urgent. Avoiding them more than halves the affected requests, and leaves the bystanders where they were.
Each row is one run of `simulate_rescue 3 1 COUNT 8`.

| Change | Faults | Affected for each fault | Within 500 ms | Bystanders' p99, ms |
|---|---|---|---|---|
| None | 60 | 50 | 99.6% | 2,412 |
| F: an idle instance's speed counts for 100 ms after its message | 60 | 31 | 99.6% | 2,328 |
| The same for 200, 250, 300, 500 or 1,000 ms | 60 | 25-31 | 98.6-99.4% | 2,415-2,469 |
| F only above twice the typical time, and sampling goes on past such an instance | 60 | 32 | 99.5% | 2,307 |
| The same for 200 or 500 ms | 60 | 22-26 | 99.0-99.8% | 2,470-2,507 |
| S: one report of a slow device makes its pod suspect | 40 | 22 | 98.6% | 2,419 |
| F and S | 40 | 21 | 98.4% | 2,306 |
| The same with 500 ms | 40 | 21 | 99.6% | 2,471 |
| D: a prompt yields an eighth of its slack instead of a quarter | 40 | 58 | 97.5% | 2,201 |
| D and F | 40 | 34 | 97.4% | 2,170 |
| F and S, with a sixth, an eighth or a twelfth | 40 | 22-25 | 96.5%, 94.9%, 88.2% | 2,286, 2,211, 2,034 |

No row meets both targets. Two pods carry 120% of their capacity during the fault, and the rows that help the bystanders take the time
from the second attempts. None was committed.

## What remains
- Many simulated misses are requests that left the faulty pod at once, and were then overtaken by second attempts elsewhere.
- With 16 KiB for each token, the fake model reads a long state for up to 360 ms before its first token. That counts as added time.
- Faults 2.5 s apart can hit the second attempt of a long prompt too. Those were the two misses above 2 s in the real run of all ten kinds.
