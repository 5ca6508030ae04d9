# Late rescues on vLLM

## Problem
A rescue should be queued within 400 ms at p99. In the chat benchmark, dropped data packets, 15% loss, repeated
pauses and a slow link miss that. We logged every report and forecast of the gateway, and read the timelines
of the late rescues.

| What the timelines show | Change | Commit |
|---|---|---|
| A load may outlast its prefill by the usual time to the first token. That is 40 to 130 ms of decode steps, while a transfer takes 1 ms. A data connection's silence is forgotten when prefill ends. | A: estimate the transfer alone, and keep the silence | a8951b3 |
| A pause of 200 ms is forgotten when the agent answers, because the device's margin of 25% and its open step hide it. A link that delays every answer by 150 ms is hardly ever silent. | B: answers name their poll, and overdue time adds up | 6fc3f79 |
| The deliveries of one faulty host raise the jitter allowance of all others to 250 ms, for 10 s. | C: it takes two hosts | 7997221 |
| Overdue pings make a trickle look like one retransmission timeout. | D: only time without bytes does | 2aa8cbc |
| From the code, not a timeline: one short step calibrates a new engine. | E: a margin for its first steps | caf7963 |

## Results
A and B each had one run of 145 s, in which the four kinds took turns. A cell has the rescues after more than
400 ms, and the affected requests. These samples are too small to rank them. C, D and E have unit tests, and no run of their own.

| | Data dropped | 15% loss | Repeated pauses | Slow link |
|---|---|---|---|---|
| Before | 2 of 7 | 4 of 33 | 9 of 27 | 15 of 42 |
| A | 0 of 7 | 0 of 38 | 10 of 22 | 21 of 42 |
| A and B | 0 of 10 | 5 of 32 | 3 of 29 | 6 of 39 |

Then each kind ran on two machines, for 263 s with each gateway, in opposite orders. Each cell has the gateway of
fcbef2d, and then one with all changes. Both used the changed connector, on engines that were warm.

| | Data dropped | 15% loss | Repeated pauses | Slow link |
|---|---|---|---|---|
| Affected | 149; 163 | 476; 508 | 528; 516 | 529; 527 |
| Rescued | 140; 157 | 56; 111 | 461; 454 | 273; 279 |
| Rescued after more than 400 ms | 12; 16 | 34; 56 | 164; 99 | 170; 140 |
| Fallback delay p99, ms | 527; 566 | 1,243; 1,190 | 1,483; 1,185 | 1,157; 1,091 |
| Fault goodput within 500 ms | 62%; 59% | 80%; 77% | 56%; 47% | 50%; 60% |

The machines matter more than the change. Median decode steps took 22 to 28 ms on four of them, and 46 to 105 ms on
the others. Repeated pauses went from 64 to 68% on a fast one, and from 46 to 22% on a slow one, whose steps took 56 ms
in one run and 105 ms in the other. The slow link gained 9 or 10 points on both.

| `simulate_rescue 3 1 36`, before; after | Within 500 ms | Added TTFT p99, ms |
|---|---|---|
| 15% loss | 97.8%; 99.5% | 561; 435 |
| Slow link | 99.6%; 99.9% | 470; 387 |
| Repeated pauses | 100%; 100% | 432; 394 |
| Frozen data path | 100%; 100% | 313; 321 |

Needless rescues did not change. Three fake pods had 1% loss and a 20 ms round trip to all other nodes, at 24 turns/s
with 2.4 MB handoffs. In eight alternating runs each, 37 and 34 of 8,184 requests were rescued, or 0.45% and 0.42%. In five
timelines, a connection carried so little that the projected transfer was 3 to 9 times as long as the alternative.

## Decision
The changes are reverted. They reach no target on vLLM, and add state to a rule that has too much. Also, they were
measured before gateways pooled their outlier evidence. Together with that, two cases of
`Disturbance.LeavesNoRescueStormAt90PercentLoad` fail: after repeated pauses, the first trial is a prompt of 1.5 s,
and the pod is restored only 4.4 s after the fault. We did not find out whether that is chance.

**Wrong guess:** we took the delays for errors of accounting. Correcting those left the following causes.

- The assignment waits until the prefill engine has the request, which takes up to a step of 300 ms. Only then does
  a load watch the data path, so its silence timeout ends after 400 to 600 ms.
- A slow link shows nothing until the first step has published its state, 200 to 500 ms after the dispatch.
- Packet loss strikes at any time of a handoff, but the delay counts from its start. One load had over 96% of its bytes
  when it was rescued after 4.3 s, and its second attempt took 7.4 s.
- A rescue waits while the alternative is slower, and without the conversation's cache it often is.

An assignment before the arrival would address the first. The next two need the instance's exclusion.

## From the rescue to the first token
The cancellation of a load takes about 20 ms, and a second load starts 50 to 60 ms after the rescue, while its prefill
already runs. The rest is computation: 80 to 400 ms for a local suffix, and up to 2 s or more for a second attempt,
which computes the whole history. We changed nothing there.
