# Default pool sizes and prefaulting

## Problem

One set of defaults has to serve 6 pools of 300 MiB handoffs on 2 cores and 712 pools of scaled-down
handoffs on 32. An even split of memory gives a fleet rank about 16 MiB on a 24 GiB machine, less than
one long prompt. Touching all of a pool at start-up takes minutes.

## Decision

Three sizes instead of one. *Capacity* is address space, large enough for the longest prompt where
that is at most 2 GiB. *Resident* is the node's share of 60% of memory; blocks beyond it give their
pages back when freed. *Prefault* is bounded by start-up time. The sum of the capacities can exceed
memory. That is safe only while few nodes hold a very long prompt at once; `pool_bytes` is a hard bound.

## Is prefaulting worth its start-up time?

The default cluster on 2 virtual CPUs of a busy machine, with 2,400-token requests and 3 output
tokens. The default prefault is 2.5 GiB in all, which is 320 MiB for each rank. "Cold" runs began
at least 12 s after the previous run, and "warm" runs right after one.

| | Ready | First request |
|---|---|---|
| Prefault, cold | 6.5 s, 1.4 s | 0.45 s, 0.45 s; both by transfer |
| No prefault, cold | 0.2 to 0.3 s | 1.60 s and 1.71 s by fallback, 1.10 s by transfer |
| Prefault, warm | 0.3 s, 0.3 s | 0.45 s, 0.45 s |
| No prefault, warm | 0.3 s, 0.4 s | 0.46 s, 0.45 s |

Wrong guess: the budget assumed 1 s for each GiB and core. The cost was 0.2 s or less right after
another run and up to 5 s otherwise, presumably depending on whether the hypervisor still backs the
pages. Three other starts took 4.9, 5.6 and 5.8 s.

A time limit on prefaulting would hold start-up to 2 s, but it would stop early exactly when faults
are slow, and then the first request falls back on a healthy cluster. A slower start is the smaller
harm, so the bound stays in bytes.

## Full-size handoffs on a large machine

With 4 GiB touched in all, or even with 1.2 GB for each node, a fault-free run at 37 full-size
requests a second collapsed: 107 refusals and 5 missed deadlines in 561 requests. `perf` put 46% of
the machine in `init_pages_in_batches`. Concurrent first touches share about 3 GB/s on this
hypervisor, however many cores ask. Slower handoffs hold blocks longer, which touches more cold pages.

So the budget went up to 24 GiB when a typical handoff is 64 MiB or more, and the peak-load scenario
touched its whole pools. That hid the problem from our own benchmark, and left it in the defaults.

## The defaults collapsed, because queued requests held touched pages

We found it by running topologies that we had not tuned, with no pool settings. Both have 4 pods of 4
ranks and 300 MiB handoffs. *Faults* is 6 decode workers at 44 turns/s with 15 faults. *Overload* is 20
workers at 70 turns/s, of a capacity of about 55. One run each, on 32 vCPUs.

| Change, cumulative | Faults: worst fault goodput | Refused, failed | Memory growth | Overload: goodput | Failed | Memory growth |
|---|---|---|---|---|---|---|
| None | 1% | 206, 12 | 31 GB | 17/s | 25 | 54 GB |
| A load's blocks get their addresses when bytes arrive | 18% | 37, 0 | 16 GB | 34/s | 0 | 27 GB |
| Slices of 4 MiB (turn-cost.md) | 92% | 0, 0 | 12 GB | 29/s | 1 | 29 GB |
| Ranks recycle delivered blocks, and their prefault goes to the workers | 100% | 0, 0 | 0.2 GB | 57/s | 0 | 0.3 GB |

The third row's 92% is probably chance: it followed another run, so the hypervisor still backed its pages.

It was a feedback loop. A worker took the lowest free addresses at admission, and held them while the
job was queued. A fault lengthened the queues, so running transfers got addresses that nobody had
touched. Their page faults lengthened the queues further.

- **Wrong guess: late addresses would be enough.** They halved the growth, but the ranks grew by as
  much, since each sooner or later meets a 1 GiB prompt.
- A rank needs no block once the consumer has acknowledged it, which is already a proof for release. So
  24 ranks now touch 2.4 GB in all, and a restart has little to prefault. This assumes that the pool
  stages copies, as it would for GPU memory. An engine that computes attention from the pool must
  leave `recycle_delivered_blocks` off, so the library's default is off.
- The pool lost its mutex, because compute threads now take addresses from it.
- Not built: prefaulting in the background, ahead of the high-water mark. It would touch memory that
  may never be needed, and compete for the same 3 GB/s.
- The cost is start-up time. The budget is now 32 GiB, and the largest of these clusters took 6 to 16 s
  to become ready on untouched memory, as against 6 s before.

Under overload, workers also refused long prompts for lack of blocks (900 refusals in 22 s, with
2.5 GB each). 7a267f3 gave them the memory that ranks rarely touch now. We took that back: ranks whose
consumers stall can still fill their pools, and the capacities then added up to 93% of memory.

## Under a cgroup's limit

`up` under a 2 GiB limit grew to 2.78 GiB. The shares followed the limit, but the minimum of four typical
prompts for each of six pools is 7 GiB. On a bare machine that overcommitment is harmless until memory
really runs out; in a container the kernel kills the process.

Under a limit, the minimum now falls to what fits in 85% of it, and start-up fails if one typical prompt
for each pool does not. Failing whenever the sum of all capacities exceeds the limit was rejected: with
room for the longest prompt in each, 64 ranks at 4,096 bytes a token would need 32 GiB, and no fleet
scenario would start in a 24 GiB container. A role started by hand takes a limit for its own, because the
old assumption of one pod and one decode worker gave a decode container a fifth of its memory.
