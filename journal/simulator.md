# The seeded simulator

## Problem
The dangerous bugs need two or three faults within milliseconds of each other. A test on real
processes takes seconds for each such coincidence and cannot replay it.

## Options
- Drive only the state machines (votes, admission, release proofs). Cheap, but it leaves out the
  connections, timers and callbacks between them. Not built.
- Run whole nodes unchanged on a simulated `Runtime`. Chosen. 100,000 seeds, 1.9 billion steps, take
  292 s on 8 threads of a busy machine.

A borrowed write keeps the sender's address and a copy. The two are compared when the receiver reads
or closes, so reuse is found even if the bytes would have been discarded. The pool's real
`madvise(MADV_DONTNEED)` is observed through the linker's `--wrap`, so the library has no test hook.
Stalls are judged from the payload that the simulated network saw a worker read.

## Bugs found
Each has a regression test. None gave a wrong output.

| Bug | Seen in | Fix | Test |
|---|---|---|---|
| Accepted requests failed without any fault. Several gateways placed a burst on the same "idle" ranks, handoffs of several hosts became late together, and their fallbacks overbooked the worker. | 9 of 6,000 overloaded seeds | A rank returns its real wait with the ticket, and the worker may still refuse then | `GatewaysThatBookTheSameRanksAtOnce...` |
| A gateway never used a worker again that lost power while draining: it sends nothing to such a worker, so the half-open connection stayed. | 1 of 20,000 | Reconnect when it is silent | `GatewayFindsAWorkerThatLostPower...` |
| One-sided blocks leaked for good when a paused consumer lost power. The source waited for a reset, and sent nothing that could cause one. | 3 of about 25,000, two of them also needing window probes in the simulator | Write to a silent consumer every 2 s | `BlocksReturnWhenTheHostOf...` |
| One lost packet between two trackers, while all pods were paused, delayed a verdict by the tracker's whole 2 s grace period. | 1 of about 25,000 | The grace period lasts twice as long as the isolation, up to 2 s | `BriefIsolationOfATracker...` |
| An overloaded tracker voted against healthy pods. Every message advanced its observed clock, so time spent on other sockets counted as a rank's silence, and each vote added load. | Not by seeds: 581 and 704 false votes on a real tracker at 4x on busy cores, then 143 in a unit test | Only ticks advance that clock | `OverloadedTracker` |

For the first bug we guessed that it was enough to let a late handoff fall back only if local work has
room. That alone left 7 of 6,000 seeds failing, because the handoffs themselves were then too late. With
the ranks' real wait as well, none failed.

## Failures that were the simulator's own
- A restarted pod can get a lower incarnation than one declared dead, if its clock is behind and every
  tracker has lost its state. It is a new, live process, so the check now compares processes.
- Polling for "down for 2 s" missed a process that ran for 14 ms between two pauses.
- The label of a pod that stays out of service can go from `dead` to `unknown` and back when a paused
  tracker returns. The 2 s window of a false verdict now applies to the verdict that took it out.
- A throttle that had ended still delayed bytes, and a blocked sender never probed the closed window.

One limit is real. A deadline travels as a duration, so a dispatch that is retransmitted after 200 ms
gives the worker a deadline that is 200 ms late, and a tight request then fails at the gateway. The check
counts that loss as a fault of the worker's path.

## Checks that were too weak
A reader found that two of those corrections excused too much.

- **Verdicts** were timed only the first time for each pod, incarnation and kind. Resetting that state
  at a readmission would not have been enough: a gateway's or worker's `view` often precedes the trackers'
  `verdict` and then used up the first time, and `tracker/0` was excused even without a fault. Now the 2 s
  window applies on every node that had the pod in service, unless that node had a fault in the window.
- **Packet loss** excused any failure once the worker had a first token. Now it excuses only a request
  that reaches its deadline while its client has no token.

With both, 0 of 50,000 seeds failed. Two defects show that the checks became stronger:

| Defect | Failing seeds of 2,000, before | After |
|---|---|---|
| A pod is quarantined without evidence 2.5 s after a quarantine ends | 1 | 8 |
| A gateway fails a stream after 180 ms without a token, which one retransmission causes | 0 | 52 |

Seeds with faults on any node still require only that the pod had a fault at some earlier time, because
faults of the trackers can delay a verdict without bound.

## Does it notice defects?
No seed failed in the first 1,000, which proved nothing. So we broke the code, one line at a time:

| Defect | Failing seeds of 2,000 | Unit tests fail |
|---|---|---|
| Redispatch starts again from the first token | 191 | yes |
| Admission accepts everything | 128 | yes |
| Checksums are not compared | 94 | yes |
| No stall or silence timer | 75 | yes |
| Detaching is trusted on a one-sided transport | 16 | yes |
| Pages are not detached | 5 | yes |
| Leases last 15 s | 4 | yes |
| A lease counts from the reply instead of the request | 0 | yes |
| The observed clock counts pauses | 0 | yes |

The 15 s lease passed 2,000 seeds at first. It needed a fault of all trackers at once, which the
generator now draws, along with more long pauses.

## Not simulated
Data races, `receive_runtimes`, the HTTP server, the supervisor, the kernel's TCP and UCX. A process is
paused only between two tasks. The sanitizers and the tests on real processes cover those.

## Beyond 100,000 seeds
420,000 seeds at 525f6e3, and about 250,000 on slightly earlier commits, had five failures.

| Seed | Finding | Outcome |
|---|---|---|
| 579764 | A job of one slice never announced its first block, so its load had no stall clock. Behind another load's trickle, it waited past 2 s. A directed test then showed 6 s. | A product bug, also in 0.1.0. Fixed: every job announces. |
| 100993 | A replacement process, with a lower incarnation, started 44 us before the vote against its predecessor. The check took it for the dead one. | For a lower incarnation, the check now compares with the time at which the dead incarnation first appeared. |
| 360901 | A false quarantine. One tracker's probe lost its request and then its reply, so the answer took 410 ms. A second tracker could not send, and had voted for that reason. | Fixed by [hedged probes](lossy-networks.md#probes). `LossyProbes.*` |
| 28074 | Noted as a false quarantine with one tracker, under packet loss. | We did not record its commit, and it passes on each of about 30 commits that we tried. Its cause is unconfirmed. |
| 656285 | A worker saw a restarted pod become healthy and then dead, within the same microsecond. | A product bug, described below. Fixed. |

## A voucher for a dead incarnation
We first read seed 656285 as a true verdict that arrived late. The trace shows that the error was the
`healthy` before it. Tracker 0 had been paused through the pod's death and restart, and on resuming it
still vouched for the dead incarnation. That and tracker 1's readmission made a majority. Then tracker 0
read the new registration and voted, which made a majority with tracker 2's old vote.

| Option | Assessment |
|---|---|
| Ignore votes about an incarnation below one that some tracker vouches for | Not built. The pod would still enter and leave service, and one tracker could hide the `dead` label. |
| A tracker vouches for nothing after its own pause, until it has fresh heartbeats | Not built. Buffered heartbeats look fresh, and a partitioned tracker is just as stale. |
| A view does not count a voucher whose incarnation it knows to be dead (chosen) | With only this change, the seed passes on its own commit, and the pod is healthy 0.5 ms later. |

The rule needs current incarnations, so a tracker now publishes its opinion when a pod takes a new one.
Otherwise two unrelated votes, seconds apart, would discount the third tracker. Our first test of that
passed without the change, because it killed a voter, and a view forgets the votes of a lost tracker.
Leases are unchanged, and so is `spin/verdict.pml`.

The regression test passed on the old code at first, which exposed a bug of the simulator. A connection
to an address that nobody had bound yet got no server node, was accepted later, and escaped the server's
faults. That applied to each tracker's first connections to the trackers that started after it. Such a
connection is now refused.

After these fixes, seeds 1 to 100,000 (at 037ad3c) and 460,001 to 600,000 (at f85a0ef) all passed.

A batch of seeds 460,001 to 540,000 had once timed out without output. No seed there hangs: at 525f6e3
each chunk of 1,000 passed in 10 to 37 s on a busy machine. The simulator prints nothing until a seed
fails or the batch ends.

## A world as unkind as Kubernetes
Every restart used to keep its name and address, which hid every defect that needs a change. Each node now has an IP address
of its own, all nodes of a role share their ports, and half of the moves take an address that another node
has left. Fault kinds grew from 13 to 24, and a seed takes about 25 ms of CPU time.

The stall check measured payload for each pair of worker and rank, so one load's bytes hid another's stall.
It now decodes the data connections. Its exemption for any worker that had ever been paused is gone: time
runs on a clock that stops during that worker's pauses. Resets, and the isolation of the trackers, no
longer justify a `dead` verdict.

| First seen in | Symptom | Cause |
|---|---|---|
| 1 of 3,000 seeds | wrong text | A fix made `Ticket::merge` sort by rank, while a striped placement could wrap around. It now rejects that order. |
| 8 of 3,000 | a drain ended in a `dead` verdict | The last message was lost when the connection closed. A draining rank whose connection has closed now counts as having left. |
| 4 of 3,000 | false verdicts 600 ms after a tracker's partition | A buffered heartbeat and a close ended the grace period before the new connection came. |
| 1 of 15,000 | a host stayed suspected for good | A consumer met a failure of a pod just after it had left the view, so no later status ended the suspicion. |
| 1 of 60,000 | one vote made a verdict | Two cached tracker names led to one tracker after an address was reused. Trackers now identify themselves. |
| 1 of 60,000 | an idle gateway refused everything for 20 s | Its early refusal reused one inflated forecast, and each refusal extended the overload. |
| 3 of 70,000 | a rank computed a job that was meant for another | A stale view led to a reused address. The ticket was rejected, but the work was wasted. A job now names its pod and rank. |
| 1 of 70,000 | a false quarantine by a single tracker | A probe failed during a partition that was too young to count as isolation. A vote now needs recent input. |
| seed 18,059 | two resets 18 ms apart made a `dead` verdict | The second one hit the TCP handshake with the data port, which looks like a refusal. Two refusals in a row are now needed. |

Two exemptions remain, and both follow the documented promises.

- A request may fail or end late if the network lost a packet between its gateway and its decode worker
  during its life. The exemption used to cover every late request in a lossy world. It cannot go, because
  a worker cannot know how late a dispatch is.
- On a one-sided transport, a consumer whose host vanishes never proves that it has stopped reading, so its
  window of blocks stays held. Before the recovery check, such addresses start to answer with resets.

After these fixes, seeds 1 to 100,000 passed, in 287 s on 8 cores. Seeds 200,001 to 300,000 then had four
failures. A seed replays only on the commit "Require two refusals of a data port before a vote".

| Seed | Symptom | State |
|---|---|---|
| 290755 | A load waited 2,025 ms for a hung engine whose process also paused repeatedly. | Fixed. The source's clock left out its pauses, while its pongs kept the load alive. Short pauses now count. |
| 262384 | A single tracker declared a pod dead after a partition of 262 ms. | Open, and stated in the guarantees. Isolation starts at 275 ms, and a lower limit is too close to the heartbeat interval. |
| 222939, 225540 | A request ended 95 ms late, and one failed, after second attempts on ranks that did not start them. | A rank ignored the cancellation of a finished job, so dropped second attempts held its pool. |

## Two seeds that still fail in release 0.2.0

Of seeds 1 to 100,000, two end in a false `dead` verdict, and both have a single tracker. In 95848 the
tracker is cut off for 253 ms, which is below the 275 ms at which it notices its isolation. In 82657
it restarts at a new address and is cut off before any watcher has reached it. The check is right to
report them, and was left as it is.

Two fixes for the first were considered and not built. A threshold of 200 ms only narrows the window
to one tick, and makes a tracker ping its watchers between any two heartbeats of a lone rank. A grace
period after every gap of 200 ms in all heartbeats would never end for a lone rank whose heartbeat
interval is configured above that. A better design would have the tracker learn of a cut from its own
retransmissions, which also needs no watcher and so covers the second seed.

Both were [fixed later](silence-and-death.md#the-four-seeds).
