# The costs that grow with streams and with the fleet

## Problem
In the first full-size run of `large_chat.json` ([large-scenarios.md](large-scenarios.md)), a gateway's machine had 95,000 packets a second, and a machine of 40 decode workers 74,000.
A gateway there has 6,250 streams on 800 workers, so a pair shares about 8. We suspected polls, updates and heartbeats.

`tests/benchmarks/measure_traffic.py` counts each role's CPU time, and the packets between each two roles. Many workers give a gateway its
full-size proportions, and many gateways give them to a worker. All runs had four vCPUs of an Intel Xeon, loopback and timed devices, on a machine that
was busy with other work. Every output was checked, and none was wrong.

## Where the packets go
One gateway with 4 relay threads, 200 workers and 32 ranks had 1,600 streams and 160 turns/s. The counts are from one run of 238bf2f, and include TCP's acknowledgements.
The last column is computed for one of 16 gateways at full size.

| Traffic | Packets a second | Follows | At full size |
|---|---|---|---|
| Tokens to clients, computed: a write and its acknowledgement | 64,000 | tokens | 250,000 |
| **Tokens from workers** | **19,700** | workers times threads | **79,000** |
| Requests, assignments, polls and reports of decode workers | 1,900 | turns, and one poll a second for each worker | 4,000 |
| The same for prefill ranks | 1,500 | turns, and one poll in 4 to 7 s for each rank | 3,000 |
| Updates that other gateways cause, with 16 gateways and 200 turns/s: 21 messages a turn | | turns, until [batches](update-batches.md) begin | at most 5,000 |
| The gateway's leases | 90 | trackers | 90 for each group |
| Heartbeats, leases and probes of one worker; of one rank | 69; 62 | nothing | none at a gateway |

**Wrong guess:** the periodic traffic is under a fifth of what a gateway exchanges with the fleet. A stream with tokens already causes no poll, and a poll
names only the requests that wait. The rest is the workers' tokens. Each relay thread had its own connection to each worker, so a step with 8 tokens
for one gateway took 3 or 4 packets, and as many acknowledgements, wake-ups and reads. The least is one.

An idle fleet of 256 ranks, 100 workers, 4 gateways and 3 trackers had 26,000 packets a second, of which 1,800 were the gateways' polls (one run):

| One idle node | Wake-ups a second | CPU time, ms a second |
|---|---|---|
| Rank | 25 | 1.3 |
| Decode worker | 27 | 1.7 |
| Gateway | 75 | 9 |
| Tracker | 365 | 62 |

At full size, that is about 4 cores for all engines, beside about 70 for the tokens and their clients (both computed).

## One thread for the streams of a worker

| Option | Verdict |
|---|---|
| Each thread places its requests on its own share of the workers | Not built: a conversation's history decides its worker. |
| One thread reads a worker's connection, and posts the tokens to the threads of their clients | Not built: each packet that it saves becomes the wake-up of a thread. |
| That thread writes to the clients' sockets under a lock | Not built: timers, the flush queue and the limits for slow clients belong to one thread. |
| **The client's connection moves to the thread of the worker** | Built. It costs one move for each stream. |

**Choosing the thread.** An exchange joins the thread that already has the most exchanges with its worker, unless that thread has an eighth more than the mean,
plus 16 (`RelayLoads`). Otherwise it stays on the thread of its client. So 800 workers get one connection each, and two workers with thousands of streams still use all threads.
Over HTTP, which vLLM uses, each stream has its own connection. Nothing changes there.

**Moving.** Until its [loan](gateway-threads.md#exactly-once), a stream passes the gateway's own thread, so its two connections can be anywhere. The loan
moves the client's connection: its socket, its unwritten output and its pipelined requests. A response without a loan never moves.

- Calls that follow a move pass the old thread's queue, until the new thread has completed all of them. So none overtakes another.
- If a token arrives before that, it takes the path through the gateway's thread. Waiting for it would spin for as long as the old thread is busy.
- A request's ticks stop while the thread of any of its exchanges does not run. They used to follow the thread of its client.

Successive runs differed by 15% on this machine, so the old and the new program ran at the same time on the same CPUs. A cell has three such pairs, with 4 relay threads.

| Fleet | Figure | 238bf2f | With this change alone |
|---|---|---|---|
| 1 gateway, 100 workers, 800 streams | Packets a second from workers | 5,440; 5,912; 5,846 | 2,280; 2,340; 2,020 |
| | Gateway, cores | 0.54; 0.57; 0.58 | 0.43; 0.46; 0.46 |
| | Workers, cores | 0.58; 0.63; 0.62 | 0.52; 0.57; 0.55 |
| 16 gateways, 7 workers, 880 streams | Packets a second from workers | 8,516; 9,308; 9,201 | 3,443; 3,908; 3,850 |
| | Gateways, cores | 1.03; 0.89; 0.97 | 0.79; 0.68; 0.75 |
| | Of that, their own threads | 0.30; 0.26; 0.31 | **0.32; 0.29; 0.32** |
| | Workers, cores | 0.33; 0.30; 0.32 | 0.23; 0.22; 0.23 |
| 1 gateway, 8 workers, 100 turns/s of 10 tokens | Gateway, cores | 0.245; 0.246; 0.246 | 0.240; 0.235; 0.236 |

So a gateway saves a fifth of its time, a full worker 28%, and both 60% of their packets. Short answers pay for their moves.
The gain shrinks with the streams of a pair: with 32 gateways of 3 threads, the packets would fall by 55% (computed).

**The price** is that threads can differ by an eighth, and that a busy thread delays all streams of some workers, instead of some streams of all.

## The summary of a pool
A pool knows its pods, models, adapters and fingerprints. It computed them from all instances after each change of any, so a roll cost the fleet's size for each step.
`PoolSummary` now counts them, and a change replaces one instance's entry. In `measure_fanout` with 2,848 instances, one pod changed at each tick. Three alternating runs:

| Cores of the gateway's own thread | Before | After |
|---|---|---|
| Without changes | 0.025; 0.028; 0.027 | 0.026; 0.029; 0.030 |
| With 40 changes a second | 0.133; 0.109; 0.141 | 0.031; 0.035; 0.035 |

A change blocked the thread for 2 to 3 ms, and now takes 0.15. Each instance keeps an entry of about 200 bytes.

## Smaller changes
The same pairs, with 1 gateway, 100 workers and 800 streams, except for the last row.

| Change | Before, cores | After | Kept |
|---|---|---|---|
| The load generator parses in two buffers that all streams share, and prefetches a stream's state | 0.264; 0.252; 0.259 | 0.242; 0.233; 0.236 | yes |
| The gateway also prefetches the first stream of a packet | 0.506; 0.473; 0.496 | 0.504; 0.469; 0.491 | no |
| Ranks publish their health with their heartbeat, instead of every 100 ms: 256 idle ranks, one run | 0.325 | 0.281 | no: a pod's `/healthz` would lag by 50 ms more |

These were not built:

| Option | Why not |
|---|---|
| Poll a worker with streams as rarely as an idle one | It saves 3% of a gateway's packets with the fleet (computed). Without prefix caching, these polls are what refreshes a worker's load. |
| Poll a slow worker less often while it answers | If it then dies, its streams would move later. |
| Delay the acknowledgements of tokens | Linux delays one by 40 ms, and steps are 50 ms apart. |
| Align the steps of all fake workers, so that they share wake-ups | Real engines are not aligned. |

## Against the release
The same pairs ran with 65e23bc and 78377971, which also has the changes of other entries.

| Fleet | Cores of | 65e23bc | 78377971 |
|---|---|---|---|
| 1 gateway, 100 workers | Gateway | 0.54; 0.54; 0.62 | 0.46; 0.44; 0.50 |
| | Workers | 0.57; 0.61; 0.63 | 0.51; 0.52; 0.53 |
| 16 gateways, 7 workers | Gateways | 0.97; 1.02; 0.94 | 0.78; 0.83; 0.79 |
| | Workers | 0.31; 0.33; 0.30 | 0.20; 0.22; 0.21 |

The token gap's p99 was 76 to 91 ms with both. **In the second pair with 16 gateways, 53 of about 2,100 requests to the new code did not succeed,** and the script did not record why.
Three repetitions had none. With a third fleet on the same CPUs, the new code refused 26 to 31% with `gateway_hold` and the release none, so we suppose that the pacing of a starved gateway refused them.

The first pair had these counts, for 16,000 tokens a second:

| A second | Gateway, before | After | Workers, before | After |
|---|---|---|---|---|
| `sendto` | 16,900 | 16,800 | 9,500 | 5,800 |
| `recvfrom` | 6,700 | 3,100 | 2,100 | 2,100 |
| `epoll_wait` and `epoll_ctl` | 13,000 | 7,700 | 14,100 | 13,600 |
| All system calls | 39,400 | 31,400 | 35,700 | 31,600 |

`measure_gateway.py` ran alternately with 65e23bc and ee997f42. One thread gains nothing, as expected. The CPUs of the gateway or of the engines were full, and the machine was busy.

| CPUs and threads; protocol; streams; workers | A token before, us | After | Gap p99 before, ms | After |
|---|---|---|---|---|
| 1; HTTP; 2,000; 24 | 23.9; 21.5; 24.9 | 22.7; 24.9; 24.9 | 72; 87; 78 | **101; 98; 101** |
| 1; multiplexed; 3,000; 24 | 13.7; 16.6; 15.7 | 15.9; 16.4; 15.6 | 91; 97; 89 | **148; 124; 98** |
| 2; multiplexed; 2,400; 100 | 17.6; 16.2; 16.6 | 15.3; 14.6; 14.4 | 217; 126; 174 | 206; 179; 162 |

**The gaps with one thread were worse, and these runs did not show [the cause](bugs/burst-of-starts-delays-tokens.md).** Three simultaneous pairs with 800 streams had 59 to 62 ms before and 65 to 69 after, at equal CPU time. In two further
series over the commits in between, no commit was consistently worse than its predecessor. The move of connections is not the cause: with it alone, 450 streams had 59 to 61 ms, beside 60 to 63 for 238bf2f and for the release (three simultaneous runs).

## What stands in the way
A token costs the relay threads about 18 us with its share of the turns, of which 6 are the write to the client, and 1.4 the read and the wait.
Half of the time is in user space, and no function has a tenth of that. Most of it waits for the state of a stream, which leaves the caches between two tokens.
The clients' packets are now 85% of a gateway's (computed), so only more gateways lower that figure. The load generator's token costs about 12 us, half of it in the kernel.
