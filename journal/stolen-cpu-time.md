# Tests on virtual CPUs that lose time

## Problem
Suites that passed on the development machine failed on a slower virtual machine. One failure, of the
Python tests under ASan, left no log.

## Method
A real-time thread occupied each CPU for random intervals. Meanwhile the threads that had last run on
that CPU were pinned to it, because a guest does not migrate them from a stolen CPU either. Unlike real
steal time, this does not delay timer interrupts. A second experiment built the program with a random
delay of 1 to 120 ms in the writer of the event files. Each suite or pytest worker had 2 CPUs.

## Causes

| Failure | Rate | Cause | Change |
|---|---|---|---|
| A load whose offer never comes waited over 2 s | 3 of 16 ASan runs, with 25 to 30% stolen | The source counted at most 100 ms of each of its own pauses towards `offer_timeout`. | It counts the pauses that a load outlasts, as the progress monitor does. |
| The thread count after `close` differed | 2 of those 16 | `Thread.join` returns before the kernel removes the thread, so the initial count could include one of the previous test. | The test compares thread ids. |
| An event was missing | 78 of 337 system tests with the delayed writer | The tests assumed that the writer thread runs within 2 ms. | An assertion that an event exists waits up to 1 s for its line. |
| A mutation's fault had no effect | Once on that machine | The gateway rescued the handoff as slow after 242 ms, and `check` counts a stall from 250 ms. | Those scenarios raise `silence_timeout_ms` and pause the gateway. |
| A new, idle decode worker refused 1.5 s of prefill with a 12 s deadline | 2 of 9 mutation tests, with 20% stolen | One pause in a 13 ms probe made a whole sample of the device's speed. | A step counts at most 4 times its expected time, plus the delay of the previous step. |

## Wrong guesses
- A higher `silence_timeout_ms` alone did not prevent the rescue. For a device that is persistently slow,
  the agent adds the loss that it projects for the rest of the prompt.
- Limiting a probe by the device's excess time, as the recent speed does, missed a starved idle device.
  That time fades between two probes.

## What remains
With 20% stolen in intervals of 20 to 150 ms, 21 of 338 system tests failed before these changes. Most
expect a transfer or exactly one fallback, while the fake device runs at about half its speed and the
gateway rescues the handoff as designed. Those tests are unchanged, as are those that bound token gaps.

## The final measurements of 0.3.0
The guest for the final runs of 520b7be lost more CPU time the more of its 32 vCPUs were in use. docs/benchmarks.md has the pooled results.
We stopped after the runs below, because the differences between runs exceeded any between versions.

| Run | Duration, s | CPU-seconds withheld | Result |
|---|---|---|---|
| `peak_full_size.json`, seed 1 | about 300 | 2,282 | No refusal; 31 to 97% by kind within 500 ms |
| The same, seed 2 | about 300 | 3,221 | 185 refusals |
| `fleet.json`: 554d556, then 520b7be | about 120 | 1,349; 1,279 | 0 and 2,571 refusals |
| `peak_fleet.json` | about 120 | 1,339 | 54% refused |
| `cost`: b104c65, then 520b7be | about 30 | 199; 340 | 73 and 37 good turns for each CPU-second; 10,995 and 26,745 refusals of 72,160; 2 and 0 false verdicts |
| `prefill_overload_3` | about 30 | 232 | 75% goodput |

While the rest of that guest was busy, 8 of 357 system tests failed on 2 CPUs. Six had a fallback from a healthy pod, and two had a response
that was 3 and 19 ms late. All 8 passed when they ran again with less load beside them. The whole suite was not repeated on 2 CPUs.
