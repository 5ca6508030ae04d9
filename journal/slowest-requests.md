# The slowest requests in flight, with real step times

## Problem
On the brief's fleet at 80% load, [fault goodput](where-the-time-goes.md) was 76 to 81% for a quarter of the hosts, 82 to 88% for a slow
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
