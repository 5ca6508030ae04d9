# Tickets, holds and tensors for a real engine

## Problem
vLLM's scheduler returns the ticket from another process than the one that owns the `Source`, before
that one has answered. Its decode side may queue a request for seconds, or never load it. Its cache is
a list of strided tensors. These choices were made by reasoning; only the last section has numbers.

## Naming an offer
| Option | Why not |
|---|---|
| Derive every capability from the cluster secret and the request id | It needs a secret. A preempted request is offered twice under one id, and the old ticket would read the new offer. |
| The worker sends the ticket to the scheduler | It arrives one step too late. |
| **The scheduler creates the ticket, and the worker creates its offer** | |

The capability is random, or derived from a key if two processes need the same ticket. The ticket has
no incarnation, because that changes in place; the loader takes the current one, whose lease it checks
anyway. A read that precedes its offer waits while the engine reports progress, and we wrongly gave it no timeout
of its own ([the fix](missing-offers.md)). The source remembers the last 16,384 closed capabilities, so a late read fails at once and
an early release is not lost.

## Freeing the blocks of a lost consumer
A source cannot tell a lost consumer from a busy one that has not called yet. A short `claim_timeout`
alone makes every request fall back that queues for longer. So a consumer *holds* a ticket with a message
every 250 ms, and the source frees the offer 2 s after the last one. A hold is not a claim: in vLLM the
scheduler holds and the workers load.

## Merging tickets: a wrong fix
`Ticket::merge` took swapped ranks silently. We first made it sort by rank. The simulator then found
wrong output (seed 1640 at the time): a placement that wrapped around a pod gave stripe 0 to rank 2, and
the sort swapped two stripes that both verified. Any caller of the old API could have done the same.
Unordered ranks are now an error. The sort is in the commit "Keep the stall bound in the library, and
extend tickets and loads".

## Tensors
A page's bytes are its elements in row-major order, so the result does not depend on either side's
strides. Memory order would have accepted transposed views, but two sides with different permutations
would then exchange scrambled pages that verify. Layers of different sizes use the greatest common
divisor of their contiguous ranges as the block, which leaves the wire format as it was.

`Blocks.from_pages` exports every buffer for each request, and sorts all blocks to prove that a
destination has no overlap. `PagedCache` does both once, so a request only checks for a repeated index.

| 100,000 tokens: 6,250 pages in 80 layers | Building the `Blocks` | Until `start_load` returns | Worst |
|---|---|---|---|
| `Blocks.from_pages` | 3.8 and 3.6 ms | 50 and 45 ms | 63 ms |
| `PagedCache.select_pages` | 0.43 and 0.52 ms | 1.3 and 1.5 ms | 10 ms |

These are the medians of two alternating series of 15 calls, from Python, on two cores.
