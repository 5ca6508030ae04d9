# Admission, placement and the order of local prefill

## Problem
When a host fails, all its handoffs become local prefill at once. A worker that accepted more than it
can recompute in time then fails requests that it had accepted. Three mechanisms address that, and
each was designed before it was measured: admission for the loss of one domain, placement that spreads
a host's handoffs, and shortest-first local prefill. The method is in [hedging.md](hedging.md#method).

## Admission
- **domain-loss** (chosen) admits a request only if every deadline holds after the loss of any one host.
- **queue-limit** admits while the pool has blocks. A request holds blocks only until its first token,
  so `decode_pool_bytes` limits the queue in tokens. That is fairer to it than `max_streams`, which
  ignores prompt lengths and counts running streams. We tried 40,000, 80,000 and 160,000 tokens, which
  are 0.8, 1.6 and 3.2 s of local prefill, and the default pool, which never filled.

There are 2 decode workers, at 20 us a token and 92 requests/s. Twice in a run the rate is quadrupled
for 700 ms, and a pod then pauses for 2 s, with a median of 17 to 65 transfers in flight. *Late* means
correct but past the deadline. Parentheses hold the worst run.

**A storm with 2.5 s to the first token** (6 runs, 15,529 requests):

| | Failed | Late | Refused | Goodput | Within 1 s | Added TTFT p99 |
|---|---|---|---|---|---|---|
| domain-loss | 0 | 0 | 6.3% | 99.0 (96.1) | 72.0% (57.3) | 1,998 ms |
| limit 40,000 | 0 | 0 | 8.4% | 99.6 (98.0) | 100% | 672 ms |
| limit 80,000 | 0 | 0 | 6.9% | 101.0 (99.2) | 99.7% (98.1) | 964 ms |
| limit 160,000 | 0 | 0 | 4.4% | 102.3 (99.4) | 62.8% (50.4) | 2,072 ms |
| default pool | 196 (68) | 419 | 0 | 94.5 (92.2) | 27.9% (24.1) | failed |
| domain-loss and 80,000 | 0 | 0 | 7.2% | 100.9 (99.8) | 99.0% (97.9) | 1,018 ms |

**The same with 1.2 s:**

| | Failed | Late | Refused | Goodput | Within 1 s | Added TTFT p99 |
|---|---|---|---|---|---|---|
| domain-loss | 0 | 0 | 8.1% | 99.9 (98.2) | 100% | 645 ms |
| limit 40,000 | 0 | 0 | 8.1% | 99.9 (98.7) | 100% | 659 ms |
| limit 80,000 | 0 | 0 | 7.1% | 101.1 (99.8) | 100% | 915 ms |
| limit 160,000 | 39 (9) | 425 | 4.4% | 103.0 (101.4) | 40.9% (35.7) | failed |
| default pool | 542 (128) | 2,101 | 0 | 101.1 (96.8) | 27.4% (23.8) | failed |
| domain-loss and 80,000 | 0 | 0 | 7.8% | 100.3 (98.5) | 100% | 616 ms |

**What it costs.** Each cell is goodput, then refusals, over 4 runs (3 for the 1.2 s column). The last
column has bursts and a silent kill; the others have no faults.

| | Steady, 2.5 s | Steady, 1.2 s | Bursts, 2.5 s | Storm, 10 s |
|---|---|---|---|---|
| domain-loss | 91.5, 0 | 88.9, 0.9% | 99.1 (91.1), 6.4% | 99.3 (85.6), 0.04% |
| limit 40,000 | 90.6, 0.9% | 89.5, 0.4% | 99.2 (95.4), 9.6% | 100.0 (97.5), 8.9% |
| limit 80,000 | 91.4, 0.01% | 89.8, 0 | 99.5 (96.1), 8.3% | 101.9 (98.9), 7.3% |
| limit 160,000 | 91.5, 0 | 89.8, 0 | 99.7 (96.3), 4.7%; 3 late | 105.0 (104.0), 4.7% |
| default pool | 91.5, 0 | 89.8, 0 | 90.7 (76.5), 5.5%; 155 failed, 241 late | 102.6 (95.3), 0 |
| domain-loss and 80,000 | 91.5, 0 | not run | 102.1 (99.9), 6.7% | 101.8 (99.7), 7.3% |

The combined rows ran last, with the same seeds on other machines, so a difference of 3 in their
goodput may be the machine's. With a silent kill instead of the pause, at 2.5 s, only the default pool
failed requests (2, and 73 late), and goodput was 102.8 for domain-loss against 99.2 for 80,000 tokens.

### What we learned
Wrong guess: we expected no single limit to be both safe and cheap. **A limit of 80,000 tokens failed
nothing at any timeout, and its goodput was within 4% of domain-loss's, usually above.** Its weakness is
that it must be tuned: twice that value fails requests at 1.2 s, and at 10 s it refuses 7% of requests
that domain-loss completes in time. The right value depends on the prefill rate, the number of hosts and
the clients' timeouts, and the last differs between requests.

Domain-loss protects the deadline and not the 1 s target. It uses all the slack that a client allows,
so with 2.5 s it kept only 72% of the affected requests within 1 s. Its cost in goodput against the best
safe limit was 0 to 1% in steady traffic, and up to 5% in storms.

### Choice
Domain-loss stays the default, because it failed no accepted request at any timeout without tuning.
`--admission queue-limit` remains as a switch. To bound added TTFT in a storm as well, keep the default
and set `decode_pool_bytes`; here, 1.6 s of local prefill was right for 3 hosts.

## Placement and order, each alone
The variants are in commit **e2dbb40** (`--spread`, `--local-order`), and the next commit removes them.
The *cost* makes a gateway prefer a worker with little work pinned to the same host; without it, the
gateway still balances total work. The *check* lets the first three workers refuse a request if they have
400 ms of such work (`requires_spread`).

4 workers at 40 us a token; a threefold burst of 250 ms every 4 s, each followed by one of the five fault
kinds; 18 runs, 41,847 requests and about 3,900 affected. No request failed.

| | Within 1 s | Difference by seed, with standard error | Added TTFT p50 | p99 | Refused | Goodput | Goodput without faults |
|---|---|---|---|---|---|---|---|
| Default | 97.6% (94.5) | | 335 ms | 1,143 ms | 0 | 52.8 | 53.7 |
| Cost only | 98.0% (94.3) | +0.4 ± 0.3 | 335 ms | 1,103 ms | 82 | 52.4 | 53.6 |
| Check only | 96.9% (93.0) | -0.6 ± 0.3 | 337 ms | 1,222 ms | 17 | 52.6 | 53.8 |
| Neither | 97.2% (94.2) | -0.3 ± 0.3 | 336 ms | 1,207 ms | 46 | 52.5 | 53.7 |
| Pure earliest deadline first | 95.0% (87.0) | -2.4 ± 0.7 | 423 ms | 1,289 ms | 0 | 52.7 | 53.7 |

**Shortest-first gains** 88 ms at the median and 2.4 points. In the 2.5 s storm (3 runs) it kept 67.6%
within 1 s against 47.4%, at a slightly worse p99 (2,092 against 1,971 ms). It stays.

**Spreading gains nothing that we could measure.** Balancing total work already spreads each of three
hosts. We thought that the check would matter when no gateway sees all the work, and ran 8 gateways with
6 workers (12 runs): 98.1% with both, 98.0% with the cost, 98.5% with the check and 98.0% with neither.
The check caused about one extra dispatch for each request in these runs.

Both stay for now, because their case is 32 hosts and 200 workers, where a worker should hold at most
one handoff of a host. That does not fit 8 cores with real compute, so it is unmeasured. If it shows no
gain either, delete the check first. The check went with the [admission controller](admission-controller.md),
without a new measurement. The cost stays, in `WorkerSelector`.
