# Refusing work when the bottleneck is not prefill

The mechanisms in this entry were replaced by the [admission controller](admission-controller.md). The
collapses that they met, and the priorities of the processes, still apply.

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

## Three times the capacity
That limit had only met 1.9 times the capacity. At three times it collapsed. The fleet on 24 vCPUs, whose
capacity is about 4,100 turns/s, got 13,000 requests/s for 20 s. Each row adds to the one above, and is
one or two runs, counted after 4 s.

| Change | Good turns/s | Refusal p99 in a typical second |
|---|---|---|
| None | about 600 | 3,600 ms over the run |
| Local prefills count against the limit, which stays at 4 instead of ending there | 3,000 | 130 ms |
| Ranks and workers at nice 5 | 3,400 | 80 ms |
| Refusal before the body is parsed, and a cheaper body in the load generator | 3,700 | 35 ms |
| Target lateness of 20 ms instead of 50 (chosen) | 3,700 | 30 ms, against 60 in alternate runs |

- **The oscillation.** Starved ranks reported stalls, so 4,000 requests fell back and left the count.
  New handoffs were late behind them, the limit fell below 4 and ended, and the flood started again.
- **A metastable state.** Local prefill has a higher priority than the ranks, so it can keep them
  stalled, and then no handoff completes to lower the limit. One run stayed at 2,000 turns/s for 3 s. A
  fallback now gives feedback like a completion.
- **The exit for lateness that load does not cause** was first to double the target at the minimum
  limit. That ratcheted: the gateway with the highest target filled the CPUs, pushed the others to the
  minimum, and they doubled too. Goodput fell to 1,000-2,700. The limits had no force towards
  equality, because both steps were proportional to completions. A fixed increment for each round trip
  supplies one, and the target doubles only after a whole second near the minimum.
- Without nice 5, the last two rows gave 3,300 to 3,900 turns/s and refusals of 110 ms. Nice 10 gave
  3,900 and 35 ms, but equals the priority of a worker's compute. A negative nice value for the gateway
  needs a privilege, and a session of its own works only where the kernel's autogroups do.
- A target of 12 ms was no worse than 20 in one run. Between 20 and 50, four pairs differed by -14 to
  +13% in goodput.

### What a review and a rerun found
- The limit froze when every pod was down, since local prefills give no feedback: 4,218 of 6,000 requests
  were refused beside idle workers. It now ends after a second of admitting only those.
- It was checked before the posted start of a request, so a whole turn of the loop saw one count. Requests
  now count from their arrival.
- A doubled target never came back, and doubling took 54 round trips to admit everything. It now jumps
  to twice the observed lateness, and halves every 2 s.
- **The collapse returned,** with up to 4,520 failures, and we first blamed those fixes. A log showed that
  most gateways never started their limit. The more sensitive stall report (hung-compute.md) moved nearly
  every late handoff to local prefill at 500 ms, before it was overdue at 600, and `ContentionLimit`
  capped the rest. The one gateway without a limit then took all the spare CPU time, with handoffs that
  were on time while its clients waited 15 s in the listen queue. So a stalled request now stays in the
  count until its first token, and 600 ms of contention refusals or of a listen queue start the limit
  too. The contention trigger alone did not help in two runs. We added the other two together.
- Those triggers could start the limit at 0 on an idle gateway, after a batch of exactly 64 keep-alive
  connections, and it then refused everything (independent-check.md). The limit now starts at 4 or more,
  and the listener polls its queue after a full batch instead of guessing.

With all of this, three runs of `measure-overload.sh` on 32 vCPUs reached 80 to 87% of the capacity, which
misses the 90% target. Three runs at full size, one commit earlier, had 95 to 100%. The commit before
these changes was run at three times the capacity only once, as the table's first row.

## A shorter standing queue
A queue of 1.5 s left 500 ms of the 2 s that a good turn may wait. When 24 ranks and their transfers
saturate the CPUs, prefill takes 1.3 to 1.5 times as long, which used that up. 300 MiB handoffs at 107
turns/s, one run each; the second row also has the smaller worker pools (pool-sizing.md).

| `max_queue_wait_ms` | Good turns/s on 32 vCPUs | On 24 | On a slower guest with 32 |
|---|---|---|---|
| 1,500 | 47, 67 | 40 | about 16; one of 3 runs ended with an error, whose output we lost |
| 1,000 (chosen) | 73 | 60 | 33 to 42, in turns of the mean length; no violation in 3 runs |

Even that queue made one turn in six too slow at three times the capacity on 24 vCPUs: 52 good of 63
completed turns/s, in turns of the mean length. While it refuses, a gateway now halves the limit, which
gave 58 of 60 (one run each). Lowering the default instead would also send more requests to local
prefill while a pod is down. `HandoffLimit` had doubled the queue wait along with the prefill time, and
now doubles only the latter; alone, that gave no gain in one run.

The halved limit could latch: after one refusal, bursts of 800 ms every 950 ms lost a third of their
requests for ever. Ending the whole state when a rank is idle let in a new burst every 4 s, and goodput
fell to 48. An idle rank now restores the limit, but not the allowance for a burst.

## What remains
- The first 3 s of such an overload are slow, with refusals of up to 1 s. The trigger must outlast a silent
  pod failure and a burst, so two seconds of work are admitted first. A trigger on late completions or
  on the gateway's own lag would act sooner, and would refuse during a storm. We did not build one.
- At three times the capacity, refused requests still cost the gateways and the load generator CPU time
  that the accepted ones lose.
- A gateway cannot refuse faster than one thread reads requests. One gateway for the whole fleet, at
  6,000 requests/s on a busy hypervisor, left clients in its listen queue past their deadlines.
- Where prefill is the bottleneck, as in `scenarios/overload.json`, the backlog estimate acts first.

## Bursts
A fixed limit on the queue would refuse a burst that its deadlines allow, and a limit by deadline
alone would let a standing queue grow to 10 s. So a gateway admits for 750 ms after the queue first
exceeds its limit. At the onset of a threefold overload, that makes about 2 s of capacity late, once.
