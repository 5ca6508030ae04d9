# What a gateway pays for the other gateways' turns

## Problem
Ten times the target fleet (10x) is 5,120 ranks, 2,000 decode workers and 10,000 turns/s. A gateway without any request took
0.87 cores there in 8f1c180, and the target is 0.1. The [flat index](prefix-index.md) had since removed most of the cost of a key.

`tests/benchmarks/fanout_benchmark.cpp` measures what remained. A gateway's real instance pools connect to 7,120 real agents, which 20 other
gateways drive with the real selector. Engines are timers. It leaves out the trackers' reports, and it overstates a busy gateway's cost,
because each message wakes an idle thread. A profile of the old code, with long chats, had these parts:

| Part | Cores | Grows with |
|---|---|---|
| A message for each change of a queue, and for each conversation that is new to an instance | 0.22 | turns |
| The 25 ms tick over all instances, mostly cache misses in a `std::map` | 0.12 | instances |
| Keys in the index, at about 0.3 us each | 0.08 | turns |
| 3,280 idle polls a second | 0.07 | instances |

## Options

| Option | A gateway's cost at 10x | Why not |
|---|---|---|
| Ten cells behind a hash of the conversation | 0.065-0.070, measured as one cell with the old code | Clients use any gateway, so nine streams in ten would pass through two. At 22 us a token and 600 tokens a turn, that is 120 more cores for the fleet, to save 8 (computed). A cell lends no capacity, and loses its conversations' histories when the cells change. |
| An owner for each conversation, or a sharded index | About 0.25 with the old polls and tick (computed from the profile) | It removes the keys and their messages, but every owner still needs every queue. Each turn would wait for a lookup, and the loss of an owner would need a rebuild. Not built. |
| Each gateway follows the queues of a subset | Not measured | The holder of a history is usually outside the subset. Its queue would be unknown, so a long body would be sent twice whenever it is busy. It does nothing for keys. |
| Batches in the agent | No gain | An instance has 2 to 5 turns a second, so a batch has one. |
| **Batches between gateways** | **0.13-0.16** | Chosen. Every gateway still knows everything, up to 25 ms later. |

## Design
**An agent tells one gateway:** the one that was last active, which has usually caused the update. That gateway collects the updates of
a tick, and sends them through one of those agents to all other gateways. So no new connection or membership is needed. A gateway gets
at most 80 batches a second from each other gateway, whatever the turn rate. A decode instance's update waits up to 100 ms unless it has a queue.

- **Order.** Loads and prefix changes have sequence numbers, so the direct and the relayed copy can arrive in any order. A gateway's
  messages acknowledge its last change, and the agent then omits it.
- **Loss.** A lost gateway or agent loses one batch. The instance's next update shows the gap and causes a poll, and the idle poll is the bound.
- **Failures are never batched.** A drain, a stall, a pause, packet loss, a full instance and a queued second attempt go to every gateway at once. So does any update
  when no gateway has been active for 100 ms.
- **Each gateway opts in,** from 2,000 updates of prefill instances a second, or 500 of decode instances. Below that, direct messages are
  cheaper and sooner. The rate decides and not the fleet's size, because 640 tensor-parallel pods have as many turns as 5,120 ranks.
  Old gateways never opt in, and old agents ignore it.

**A tick visits only the instances that have something due,** from a map ordered by time. Idle polls are 3 ms apart for each instance of the pool, up to
7 s, and spread over the ticks. The price: among 2,000 decode instances, a gateway that has no request on a silent one notices after 1.4 s, when the
trackers have unlisted it, instead of after 0.4 to 1.4 s. A fault of only its own link to an idle instance takes up to 7 s.

**A join** indexes instances by domain. It took 3.3 to 4.1 s with the keys of 300,000 conversations, and now takes 2.6 to 2.9 s; a tenth of the fleet takes 0.4 s.

## Results
Three alternating runs on a quiet machine, in cores. The share is that of the turns whose prefill instance lacked the conversation.

| Traffic | Share | Before | After |
|---|---|---|---|
| None; this is the gain of the tick and the polls alone | | 0.13-0.16 | 0.03 |
| Chats of 2,400 tokens | 17% | 0.33, 0.34, 0.32 | 0.14, 0.14, 0.13 |
| Chats that add 2,400 tokens in each turn | 35% | 0.45, 0.43, 0.42 | 0.16, 0.18, 0.16 |
| Agents | 21% | 0.37, 0.38, 0.37 | 0.14, 0.16, 0.15 |

So the tick and the polls gain 0.11 cores, and the batches 0.08 to 0.15. **The target is missed by about 0.04,** and the cost still grows with the
fleet's turns, by about 11 us each. Every gateway applies about 16 key changes for each turn, and each is two cache misses: 0.05 cores (computed).
Only a sharded index removes that. It would be worth its lookups from about 50,000 turns/s.

**Placement,** in `simulate_sessions` with 12 gateways and three seeds, direct against always batched, before second attempts were exempted:

| | Direct | Batched |
|---|---|---|
| Chats: computed over new tokens; TTFT p99, ms | 1.27-1.28; 214-220 | 1.27; 222-225 |
| Agents that lose a quarter of the pods: the same | 1.13-1.14; 3,005-3,462 | 1.12-1.14; 3,556-3,960 |
| Their affected turns: good; TTFT p99, ms | 100%; 797-929 | 100%; **828-1,605** |

Hits are unchanged, and **the tails are worse**. That is why a queued second attempt now goes to all gateways at once. Its gain is not measured, and
the same comparison of `simulate_rescue` did not finish in its time limit.

**Wrong guesses.** We expected messages to be nearly all of the cost, and the tick was a quarter. Looking up all keys of a change before applying them, so that
their cache misses overlap, gained nothing that one run on a busy machine could show, and was dropped.
