# System tests

## Problem

Unit tests and the simulator drive the same state machines as production, but not the kernel, UCX,
process death or CPU contention. The system tests must show the promises on real processes, in under
10 minutes on 2 cores, without passing by accident.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Expected output | A Python model written from `docs/fake-model.md` alone. | `reference` shares the cluster's code, so a common bug would cancel out. The page was enough: its vectors matched on the first run. |
| Timing assertions | Timestamps of the nodes' events, on the monotonic clock. | The test process polls and competes for 2 cores, so its own observations are late. |
| A source that misbehaves | A frame-level relay before a real rank, which leaves probes alone. | Trackers then see a healthy rank, so only the consumer's own check can pass the test. No test switch enters the product. |
| Zero-copy reuse | A mock consumer claims an offer, stops reading, and later compares the socket's bytes with the model. | A real consumer's checksum would turn a reused page into a silent fallback. With page detaching removed from the source, the test fails. |
| Ports of role commands | Fixed ports on a 127.0.0.0/8 address derived from the test's pid. | The relay needs the rank's port on a second address, and probing for free ports races under `pytest -n`. |
| End of a fault | `heal`, after the affected request has ended. | The first version used a 2.5 s duration, which was no stricter and mostly waited. |

## What they found in the product

- **Healthy handoffs were abandoned during a fallback storm.** With one of two pods paused and slow
  compute, the worker's five fallbacks used up the laxity of the other pod's handoffs. It abandoned
  three of them as late, one while it was transferring, and three accepted requests failed. While the
  device runs an earlier deadline, laxity does not shrink, so the handoff now continues.
- **A decode worker aborted inside UCX** (`mm_posix.c: Assertion length > 0`), in 2 of 40 runs with six
  clusters on 4 cores, each time just after a paused rank resumed. UCX names a POSIX segment
  `/proc/PID/fd/N`. The rank's logs showed it opening such names of destroyed workers, some of which
  had become other descriptors. The inferred cause is that one was the queue of another connection.
  Shared memory is now System V by default, and 40 further runs had no abort, though under less
  contention; no scripted pause reproduced the abort on demand. One `bench-transfer` pair,
  alternating, on a busy machine, in GB per CPU-second: POSIX 8.96, 8.42, 8.46, 8.67;
  System V 8.53, 8.32, 8.20, 6.46. POSIX with
  unique names is safe too, but a killed process leaves its files in `/dev/shm`.

## Wrong guesses

- A pod that stayed dead for 30 s after a pause looked like a readmission bug. The test had not healed
  it yet, because it waited for a request whose compute was starved. Fake compute runs at idle
  priority, so tests with a deadline fail when several clusters share a core. Each gets 2 or more.
- An offer that was never released looked like a leak. The relay had kept half a block, so the consumer
  never acknowledged it, and the source was right to hold the memory.
