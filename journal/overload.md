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

## From a gate to a limit
The gate was on or off, so the load oscillated: each second it refused either nothing or most
requests. `HandoffLimit` keeps the same trigger, but then limits the open handoffs. Each one that ends
within 50 ms of twice its estimate adds 1/8 to the limit, and each later one takes 1/2 away.

The whole fleet with scaled bytes on 32 vCPUs, which it shares with the load generator. Its capacity is
about 4,800 turns/s. One run of 15 s each, alternating, and counted after 4 s.

| Offered | Guard | Good turns/s | TTFT p99 | Refusal p99 |
|---|---|---|---|---|
| 6,000/s | gate | 3,314 | 1,573 ms | 402 ms |
| | limit | 4,821 | 227 ms | 52 ms |
| 9,000/s | gate | 1,474 | 2,857 ms | 1,852 ms |
| | limit | 4,706 | 218 ms | 98 ms |

- We had planned a limit from Little's law: the completion rate times a target latency. On paper it
  shrinks without end when handoffs are late for a reason other than load, such as a slow network.
  The adaptive limit does too, so it ends when it falls below 4. It also needs no rate estimate.
- Handoffs that started before the limit give no feedback. They are all late, and would drive it to 0.
- It does not replace `ContentionLimit` (independent-check.md). That one acts on the first burst,
  before anything has ended that could be measured.

- A review found that one pause of the gateway started the limit, which then refused for seconds. It now
  ends if the overdue handoffs clear within 100 ms, and triples in each round trip until one is late.

## A shorter standing queue
A queue of 1.5 s left 500 ms of the 2 s that a good turn may wait. When 24 ranks and their transfers
saturate the CPUs, prefill takes 1.3 to 1.5 times as long, which used that up. 300 MiB handoffs at 107
turns/s, one run each; the second row also has the smaller worker pools (pool-sizing.md).

| `max_queue_wait_ms` | Good turns/s on 32 vCPUs | On 24 | On a slower guest with 32 |
|---|---|---|---|
| 1,500 | 47, 67 | 40 | about 16; one of 3 runs ended with an error, whose output we lost |
| 1,000 (chosen) | 73 | 60 | 33 to 42, in turns of the mean length; no violation in 3 runs |

## What remains
- On that slower guest, the median turn still waited 1.7 s. `HandoffLimit` does not start, because it
  doubles the queue wait along with the prefill time. Doubling only the latter is untried.
- Starved ranks report stalls after 500 ms, and their fallbacks leave the limit's count before they are
  overdue. Keeping them in it gave 6,001 and 5,581 good turns/s against 5,674 and 5,445, which two
  runs cannot tell apart. It was not kept.
- The first 2 s of such an overload are slow, because the trigger must outlast a silent pod failure.
- Refusals take longer than 20 ms when the gateway shares saturated CPUs with 700 other nodes.
- Where prefill is the bottleneck, as in `scenarios/overload.json`, the backlog estimate acts first.

## Bursts
A fixed limit on the queue would refuse a burst that its deadlines allow, and a limit by deadline
alone would let a standing queue grow to 10 s. So a gateway admits for 750 ms after the queue first
exceeds its limit. At the onset of a threefold overload, that makes about 2 s of capacity late, once.
