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

So the budget is up to 24 GiB when a typical handoff is 64 MiB or more, and the peak-load scenario
touches its whole pools. An operator should do the same: set `prefault_bytes` to `pool_bytes`.
