# Refusing work when the bottleneck is not prefill

## Problem
Gateways refuse when every rank's estimated backlog is long. The estimate counts prefill time, so it
misses any other bottleneck. With scaled bytes the cost of a request is mostly I/O. The fleet served
2,730 turns/s on 32 cores, and at 4,750 offered it collapsed to 234 with 11,357 failures. I/O threads
starved the compute threads, handoffs piled up, and deadline fallbacks added more work.

## Options
64 ranks and 24 decode workers on 4 cores, with the gateway and the load generator on cores of their
own. The load is 400 requests/s, then 2,000 for 12 s, then 400 again. One run each.

| Guard | Good turns/s over the run | Failed | Refusal p99 | Normal again after |
|---|---|---|---|---|
| Ranks add the lateness of their oldest job to their backlog, and workers refuse while their device is 1 s behind | 49 | 8,139 | 3,391 ms | not within 5 s |
| Also: the gateway refuses while a quarter of its handoffs, and at least 32, are 600 ms later than twice their estimate (chosen) | 418 | 0 | 3 ms | under 1 s |

The workers' guard alone made things worse than we expected, because each refused request was
dispatched up to six times (38,499 refusals by workers). Only a refusal at the gateway is cheap.

## What remains
- The gate is on or off, so the load oscillates. During the overload 430 good turns/s came through.
  We did not measure this layout's capacity, but its CPU time for each request suggests about 600.
  A concurrency limit from Little's law should do better; it was not built.
- A gateway that is itself starved cannot refuse in time. With the gateway and the load generator on
  the same 4 cores as 90 busy nodes, requests waited 11 s before they were even sent.
- Where prefill is the bottleneck, as in `scenarios/overload.json`, the backlog estimate acts first.

## Bursts
A fixed limit on the queue would refuse a burst that its deadlines allow, and a limit by deadline
alone would let a standing queue grow to 10 s. So a gateway admits for 750 ms after the queue first
exceeds 1.5 s. At the onset of a threefold overload, that makes about 2 s of capacity late, once.
