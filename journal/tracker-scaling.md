# Trackers for 640 pods

## Problem
10x is 640 pods of 8 ranks, 2,000 decode workers and 64 gateways. There, with 8f1c180, a cold start took 45 s, the restart of
one tracker ended every lease, and 64 gateways saturated idle trackers. History loads add 2,000 sources, and 5,120 watchers
that each need the leases of 2,640 pods. Two earlier patches had failed: paced flushes without backlogs, and the same with
reports that were serialized once.

All figures are from `tests/benchmarks/measure_trackers.py`, on a quiet machine with 32 cores unless a line says otherwise. It
uses loopback, where a write also pays for the receiver's TCP work and wake-up. Its trackers and ranks are real. Only one in 64
watchers parses reports, because all views together would need about 40 GiB (computed).

## Profile and roofline
In a cold start at 2x, 60% of a tracker's busy time was in user space, mostly building, serializing and copying the same reports
for each watcher. A cold start moved 2.4 GB. Reading the code showed five more costs that grow with the square of the fleet:
backlogs for each router, a scan of all watchers and a ping for each confirmation, a scan of all ranks for each registration, and a
scan of all pods for each failure report.

What remains is one system call for each message. We estimated 8 us for a read, 12 us for a write and 60 us for a probe:

| For each tracker at 10x | A second | Cores | Divided by groups |
|---|---|---|---|
| Heartbeats of ranks, and replies | 34,000 and 6,400 | 0.35 | yes |
| Idle probes of ranks | 1,700 | 0.10 | yes |
| Renewals of decode workers and routers | 5,100 | 0.10 | no |
| **Sum; measured 0.57 to 0.65** | | **0.55** | |
| With history loads: heartbeats, replies and probes of decode pods | 13,000, 2,500 and 700 | 0.18 | yes |
| With history loads: renewals of ranks | 11,400 | 0.23 | no |
| **Sum** | | **0.96** | |

So one thread is enough for 10x once the quadratic costs are gone, but not with history loads. The measurements agreed: after
changes 1 to 5 below, one group with history loads did not complete a cold start in 20 s (2 runs).

## Changes
Each row adds one change to the row above. The fleet is 4x with 24 routers and no history loads, and a cell has the range of three
runs. The hypervisor withheld CPU time in the first two, and four variants ran side by side on separate cores.

| | Cold start, s | Its MB | Idle cores | Restart, s | Its MB | Peak MiB |
|---|---|---|---|---|---|---|
| Before; 25 to 547 leases lapsed in the cold start, and none in any row below | 4.9-6.7 | 2,565-2,677 | 0.30-0.36 | 3.2-3.8 | 682-712 | 93-100 |
| 1. Feeds | 1.7-2.1 | 736-747 | **0.31-0.41** | 1.5-2.0 | 468-484 | 45-46 |
| 2. Less data | 1.5-2.0 | 340 | 0.26-0.29 | 1.4-2.0 | 221-235 | 44-48 |
| 3. Indices | 1.6-1.9 | 340-343 | 0.24-0.29 | 1.3-1.9 | 189-234 | 44-47 |
| 4. One incarnation and one probe | 1.3-1.7 | 333-336 | 0.21-0.26 | 1.4-1.5 | 184-203 | 46-49 |
| 5. Probe limit | 1.2-1.7 | 330-341 | 0.22-0.27 | 1.4-1.5 | 185-207 | 33-36 |
| 6. Differences | 1.2-1.7 | 223-232 | 0.19-0.28 | 1.2-1.6 | 102-105 | 33-36 |

The feeds are most of the gain. At this size the indices gain nothing measurable, and the probe limit only memory.

1. **Feeds.** All watchers with one format share a log of encoded reports, and each has an offset in it. A sweep writes to 128 of
   them in each turn of the event loop. A report that ends a grant is logged at once, and precedes each later lease, so the lease
   argument and `spin/verdict.pml` are unchanged. Other reports wait for a batch, at most 100 us for each watcher.
   A confirmation finds its consumer by name, and only the last one causes a ping.
2. **Less data.** Batches are deflated with ISA-L, which the library already links. A router asks for backlogs only if it has a
   subscriber for them; gateways have none. Ranks get no service addresses or process ids. Clients of 8f1c180 get the old format.
3. **Indices** by host and by address.
4. **One incarnation and one probe.** Each new rank used to raise its pod's incarnation, and was probed twice.
5. **At most 256 open probes,** and 256 more of ranks that are overdue or failed their last one. A reported healthy pod never waits.
   Without the limit, 4x with history loads on three client CPUs never started: probes timed out behind each other, and their
   repetitions moved 11 GB in 30 s (1 run, busy machine). We did not repeat that overload with the limit alone.
6. **Differences.** A report omits ranks that have not changed, and new consumers reach the routers in batches. The interval of
   batches doubled in the same step. At 10x, a cold start went from 7.2-9.4 s and 2.3 GB (2 runs) to 5.1-5.7 s and 1.3 GB.
7. **Groups.** A hash of its name assigns a pod to three trackers. Each group is the old protocol by itself, and a watcher has one
   client for each. Two groups took the cold start at 10x from 5.1-5.7 s to 2.4-2.8 s, and the idle load from 0.57-0.65 to 0.37-0.42 cores.

docs/benchmarks.md has the result. One group misses the target of 5 s for the cold start in most runs, and so do three groups with history loads.

### Why groups are part of the address
An option for the number of groups would have had to pass through every engine, the connector and the Python module. A number that
trackers announce would make each rank connect to all groups first. `HOST:PORT/GROUP` passes through all of them unchanged, and
8f1c180 refuses it with an error. A node with a different list gets no lease, and never a wrong one.

**Wrong guess:** we first let trackers not know their own group. The simulator failed 13 of 4,000 seeds: after a move, a stale name led to
a tracker of another group, and its clients stayed there. Now a tracker has `--group`, and both ends compare it in their first messages.
The measurements precede that check.

We hash the pod's name and not its host. A pod that moved to another host would otherwise change its group, and the new group would know
neither its votes nor a duplicate of its name. The price is that groups exclude `--failure-domain host`.

## A starved tracker
On a machine that had lost half of its CPU time, 12 of 16 paused hosts had no dead verdict within 2 s.

**Wrong guess:** we blamed the pauses, and the grace periods that they cause. In virtual time, with the trackers or all nodes stopped for
half of the time in bursts of up to 40 to 500 ms, only 6 of 900 verdicts were late, by at most 250 ms. Real trackers of 8f1c180 at 2x,
stopped in bursts of up to 200 ms, took 1.4 to 1.6 s (6 pauses).

What reproduces it is saturation. A tracker's clock counts at most 50 ms between two ticks, and a saturated tracker ticks once for each
round over its sockets. It took its own work for a pause. Now time in which it handled messages counts in full against each connected
rank that was silent for the whole round. It counts from the next tick, when all input of that round has been read.

| A paused pod | Before | After |
|---|---|---|
| Virtual time, rounds of 160 ms, 8 pauses: quarantined, ms | 1,816-1,860 | 758-1,096 |
| The same: dead, ms | 2,410-2,454 | 1,816-2,002 |
| Real trackers at 2.5x with a sixth of a core each, 6 pauses: quarantined at the last router, ms | 491-3,727 | 442-551 |
| The same: dead, ms | 1,415 to over 4,000 | 1,395-1,520 |

The real runs compare all changes together, and the old trackers were late in four of the six pauses.

A verdict can still be three rounds late. A round of 700 ms counts as a pause and causes no vote, because ranks then start to reconnect.

## Not built
| Option | Why not |
|---|---|
| One heartbeat for each pod | It saves about 0.2 of 0.96 cores (computed), which is too little with history loads. Ranks are separate processes, so it needs a protocol within the pod, and a paused rank 0 would hide its siblings. |
| Leases on demand for history loads | No view of 2,640 pods in each rank. But a tracker's load would follow the traffic: up to 80,000 requests a second with tensor-parallel pods. |
| I/O threads in a tracker | A tick would no longer wait behind the unread input, on which the rule against false votes rests. |
| Fewer idle probes | It would find a frozen idle rank later. |

## Upgrade
A cluster of 8f1c180 served 706 requests while its trackers were replaced, before or after new pods and workers joined. All were transfers,
and there was no vote (one run of each order, with an old gateway).

## Open
Every watcher renews with every tracker, so groups do not divide that load. With history loads it is over half of a tracker's time at 10x,
and beyond about 15x (estimated) only separate fleets help. A sweep over 2,000 decode workers takes about 50 ms on loopback.

## A cold start with history loads
Three groups took 5 to 9 s, and their trackers were 90% busy throughout. Two thirds of that is the steady load, which leaves little for
12,000 handshakes and snapshots. Two changes reduce it:

- A prefill rank renews with two of three trackers in turn, while all have answered its last request. The majority's lease is as recent as
  before. If a tracker goes silent, the lease has 600 ms left when the rank asks the third.
- A background sweep skips the watchers whose renewal has fetched the reports that it was scheduled for.

| 640 pods, 2,000 decode workers, 3 groups | Before: three runs on two machines | After: three runs on the slower one |
|---|---|---|
| Cold start, s | 5.9, 6.4; 8.2 on the slower one | 6.1, 6.2, 6.5 |
| The busiest idle tracker, cores | 0.66, 0.63; 0.78 | 0.62, 0.61, 0.61 |
| Restart of one tracker, s | 4.2, 7.0; 6.9 | 4.8, 5.1, 4.5 |

The two were not measured apart. **The target of 5 s is still missed.** A profile at a quarter of the size is flat, with 39% in writes, which on loopback include
the receiver's work. Five groups did not start with either version: their clients saturated the other 17 cores.

## After the fixes for an overload
[Those fixes](bugs/starved-trackers-never-recover.md) admit all waiting clients at once. With 256 pods, 800 decode workers and history loads, on eight busy CPUs, three alternating runs
of each gave a cold start of 2.5 to 3.0 s before and 2.4 to 2.7 s after. **A restart took 1.8 to 2.1 s before, and 2.2 to 2.4 s after.** No lease ended.

At 640 pods we found no quiet machine: the hypervisor withheld 300 to 630 CPU-seconds in each run of about 95 s. These figures show only that a starved fleet of this size has no slack.

| | Before, 3 groups with history loads | After | After, 1 group without |
|---|---|---|---|
| Cold start, s | over 20; 7.6; over 20 | 6.4; 6.3; over 20 | 12.5; 8.1; 5.8 |
| Restart of one tracker, s | 5.9 | 5.2; 10.0 | 18.6; 9.0; 9.6 |
| Restarts in which leases ended | 0 of 1 | **1 of 2** | 0 of 3 |

Later runs of f2e48db had 22 vCPUs, four of which lost 30% of their time to another test. With two groups, three runs started in 2.3 to 2.5 s and restarted a tracker in 2.1 to 2.9 s, and no lease ended.
**With three groups and history loads, none of three runs had started after 20 s.** Neither had two runs of 7201f8f, so the fixes are not the cause.
The trackers stayed at 0.97 cores and sent 37 to 59 GB, so a start without slack still repeats its work.
On 28 idle vCPUs, the same fleet started in 4.1, 4.5 and 4.0 s with 4.3 GB, and restarted a tracker in 3.2, 3.9 and 3.5 s. No lease ended.
