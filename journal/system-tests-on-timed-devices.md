# System tests on timed devices

## Problem
Fake devices competed with each other and with the test for its CPUs, so a busy machine caused
correct rescues and refusals. The tests had been [loosened](bugs/tests-that-raced-with-rescues.md) to
tolerate that: longer silence timeouts, a gateway without rescues, 3 s of slack on a deadline, and
expected failures that could also pass.

## Decision
Clusters have [timed devices](timed-devices.md), the default gateway and the default timeouts, and the
bounds are the original ones again, plus measured CPU pauses. Steps take 100 ms. Steps of 5 ms would
lose nearly every pause of the host, and with the default 205 ms a fault would seldom meet a partly
delivered state. Neither alternative was run.

CPU devices remain in the two tests that stop a compute thread, the two with full-size states, and two
of starvation. Those start the busy loops before or after the admission, so each has one outcome.
One probe is not enough before an admission: a request sent right after it was admitted, and failed.

| Run | Result |
|---|---|
| 168 fault and overload tests, one CPU each | all passed at the first attempt |
| The suite, 8 tests at once on 4 shared CPUs | 128 s; two tests on CPU devices got refusals |
| One CPU each, 30% of it taken in bursts of up to 150 ms | 2 of 197, then 1 of 386 were rescued |
| The 41 buffer tests under ThreadSanitizer, with the same loss on two CPUs each | 1 was rescued |

## What failed
Three tests met a correct rescue, and now exclude it without another gateway.

- A link that is 6% slower than prefill falls further behind in each pause. Local prefill is now 5
  times slower there. The first such version fell back for its deadline instead.
- A request behind a throttled link waited for the `fault` command to start. The gateway is paused meanwhile.
- Parsing a body of 17 MB counts as lost time. That test alone raises the silence timeout, and a unit
  test requires the transfer.

Busy loops do not slow a timed device, so one test stands in for them with slower prefill. Its first
version throttled the decode workers, and a request ended 31 ms late in one of five runs. Starvation
never lengthened decode steps, and the throttle does; that is the known issue
`SlowIdleWorkerUnderestimatesItsDecodeSteps`.

The test of 2 GiB of untouched memory requires its answer within the default deadline again, so it fails
on a machine whose first touches take more than about 3 s for each GiB.
