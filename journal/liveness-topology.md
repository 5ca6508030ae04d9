# Who tells whom that a pod is dead

## Problem
Every decode worker and gateway has to learn of a dead pod within milliseconds, and has to stop using
it within 2 s even if it is itself cut off. 1x is 64 pods x 8 ranks, 200 decode workers and 4
gateways. The design must hold at 4x.

Each figure below is labelled: **measured** on real processes, **simulated** by
`simulate --scale X` (production code, virtual time), or **computed** from a formula.

## Options
All send every 150 ms. CPU is messages x 16 us. That cost is **measured**: over 2,000 loopback TCP
connections, a 32-byte `send` took 8.0-9.9 us and its `epoll_wait` and `recv` 4.7-6.0 us (three runs).

| | | 1x | 4x | 16x |
|---|---|---|---|---|
| Three trackers (**simulated**) | connections | 3,700 | 14,700 | 59,000 |
| | control messages/s | 15,000 | 61,000 | 231,000 |
| | cores, whole fleet (**computed**) | 0.2 | 1.0 | 3.7 |
| | kill to the last node's verdict | 2.5 ms | 8.9 ms | 72 ms |
| Every rank to every decode worker (**computed**) | connections | 102,400 | 1.6 million | 26 million |
| | messages/s | 683,000 | 10.9 million | 175 million |
| | cores, whole fleet | 11 | 175 | 2,800 |
| Gossip: one ping and one reply for each node (**computed**) | messages/s | 9,500 | 38,000 | 153,000 |
| | cores, whole fleet | 0.15 | 0.6 | 2.4 |
| | spread of a verdict, log3(n) + log2(ln n) rounds of push and pull | 1.3 s | 1.5 s | 1.8 s |

We built only the trackers. All-pairs heartbeats grow with the square of the fleet, and each worker
reaches its own verdict, so there is no moment at which a pod "is declared dead". Gossip is the
cheapest and has no busy node, but its spread takes most of the 2 s and is only probable. It could
flood verdicts instead, but a node that is cut off would still not know that it missed one. A lease
from a majority of trackers gives that bound for 1.6 times gossip's messages.

## Each role (simulated)
Means for one process at 5 turns/s for each decode worker, with one-token answers. A message is one
write on a control connection, which may carry a batch. The one-way delay is 50-250 us. Only I/O is
charged: 10 us a write, 6 us a read and 2 ns a byte. One run each; all requests completed, with no
false verdict.

| | 1/4x | 1x | 4x | 16x |
|---|---|---|---|---|
| Tracker: connections | 311 | 1,232 | 4,916 | 19,652 |
| messages/s received, sent | 1,018, 378 | 3,928, 1,202 | 15,663, 4,221 | 64,489, 18,270 |
| I/O CPU | 1.2% | 4.5% | 20% | 72% |
| Rank: connections | 25 | 26 | 27 | |
| messages/s received, sent | 7, 25 | 6, 26 | 5, 26 | |
| Decode worker: connections | 52 | 59 | 72 | |
| messages/s received, sent | 25, 35 | 27, 49 | 27, 50 | |
| Gateway: connections | 53 | 203 | 803 | |
| messages/s received, sent | 1,190, 269 | 1,881, 286 | 1,950, 284 | |
| Cold start until every view is complete | 0.02 s | 0.10 s | 0.81 s | 10.3 s |
| Pod killed, until the last view says dead | 0.9 ms | 2.5 ms | 8.9 ms | 72 ms |
| Host of 4 pods killed | 2.0 ms | 5.6 ms | 21 ms | 88 ms |
| Pod paused | 443 ms | 417 ms | 434 ms | 541 ms |

At 16x only 200 decode workers are real. The other 3,000 are mocks that load the trackers in the same
way, because 3,200 views of 1,024 pods do not fit one process. So only the tracker's rows apply there.

From 1x to 4x the messages of each request stay within 4%. At 1/4x they are fewer, probably because with one
gateway a worker's decode step is one message instead of one for each gateway with an open stream.

## The simulator is optimistic (measured)
On a busy 32-core virtual machine, so these are upper figures:

| | Measured | Simulated |
|---|---|---|
| Tracker CPU, idle 1x cluster of real processes, heartbeats every 100 ms | 18-19% | 6.2% |
| Tracker CPU at 4x; ranks and watchers as library objects in 8 processes; three runs | 28-32% | 18% |
| Kill to the last of those 816 watchers, which share 4 threads; 6 kills on 12 cores | 22-41 ms | 8.9 ms |

The simulator charges nothing for waking a thread, which dominates when messages arrive one at a time
(see idle-cost.md). We therefore expect 4x to fit a core with room, and 16x not to.

## Bottlenecks
1. **Publishing opinions (fixed).** Each change cost one write for each watcher, so a cold start was
   quadratic. Now the changes of one turn of the event loop share a flush. At 4x (simulated, heartbeats
   every 100 ms) a cold start went from 260,000 writes and 3.2 s to 35,000 and 0.9 s, and the verdicts
   on a host from 27 ms to 20 ms. The first measurement showed only 2.3 s: the simulator accepted one
   connection a turn, where the TCP transport accepts 64.
2. **Overload made a tracker vote falsely (fixed).** See simulator.md.
3. **One thread and 20,000 descriptors for each tracker (open).** Both run out at about 16x. A cold start
   there also sends 2.2 GB from each tracker, mostly rank addresses that only gateways need. The next
   step would be to shard pods over several groups of three trackers.
