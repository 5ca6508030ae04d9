# Timeouts on a network that loses packets

## Problem
The 300 ms silence timeout was chosen on loopback. On 30 virtual machines (16 pods x 8 ranks, 16
decode workers, 165 turns/s, 1.2 MB mean handoff) we added a 20 ms round trip and 1% loss each way.
No pod was falsely declared dead, but about 3% of healthy handoffs fell back as `silent` (95 in 20 s).

Half were prefill RPCs. Connections open on first use, and Linux repeats a lost SYN only after 1 s.
The other half were transfers that had started, where the 200 ms minimum retransmission timeout plus
one more loss passes 300 ms. We had expected the 50 ms pings to trigger fast retransmission. They
cannot when the window is full, which is our guess at the cause; we did not capture packets.

## Options
| Option | `silent` fallbacks in 6,538 requests | Note |
|---|---|---|
| As it was | about 190, scaled from the run above | |
| A silence timeout above 1 s | not run | It would miss the 1 s target for every real failure. |
| Restart a connect after 80, 160, 320 and 640 ms, and set `TCP_RTO_MIN_US` to 50 ms (chosen) | 0 | The two were measured together, in one run. By the split above, each removes about half. |

11 requests still fell back as `slow`, which is correct: TCP was slower than recomputing.
`TCP_RTO_MIN_US` needs Linux 6.15. On older kernels, expect about half of the original rate under
such loss; those fallbacks cost time but no correctness.

## Probes
After a report, one failed probe is a vote. With a 200 ms retransmission timeout, a lost request and a
lost reply exceed the probe's 350 ms, as in [simulator](simulator.md) seed 360901. Pings on the same
connection cannot help there, because they queue behind the lost segment.

We simulated one tracker with a secret, one pod of 8 ranks and 20,000 reports. A lost write arrives
200 ms late. Each cell has the false quarantines with one-way delays of up to 0.1 ms and up to 10 ms.
The last column is the median time from a report to the quarantine of a frozen rank, over 200 freezes
with the shorter delay. The simulation is deterministic, so each ran once.

| Option | 1% loss | 5% loss | Frozen rank |
|---|---|---|---|
| One probe, as it was | 14, 21 | 383, 405 | 350 ms |
| Two failed probes in a row | 0, 0 | 7, 5 | 714 ms |
| One hedge on a new connection, after half of the timeout | 1, 2 | 126, 132 | 350 ms |
| Two hedges, after one and two thirds (chosen) | 0, 0 | 7, 23 | 350 ms |

With the seeded scenarios changed to 2% loss, 13 of 10,000 seeds had a false quarantine before, and none
after. Enough losses still cause one. We did not measure hedges on a real lossy network.

- A passed hedge does not pass the probe. It only turns silence into another probe, with the rank still
  under suspicion. So wrong bytes always count, and a rank that freezes just after a hedge is
  quarantined one probe later.
- Hedges run on observed time, only for healthy pods, and at most 128 at once, so they add little to
  the load of an overloaded tracker. A probe that is answered within 117 ms has none.
- A fault that holds old connections but lets new ones work no longer causes a quarantine. Consumers
  close their own silent connections.
- We did not use `TCP_INFO`. It shows the tracker's retransmissions but not the rank's, it looks the
  same under a partition, and UCX has no equivalent.
- A tracker that cannot send still votes against every reported pod. It could abstain while no peer
  answers it, but then a cut between the last two trackers would prevent every quarantine. Not built.

## Congestion control
Data sockets use Reno because BBR halves loopback throughput. We feared that Reno would suffer under
loss. With the same traffic, one run each:

| | TTFT p50 | p99 | Fallbacks |
|---|---|---|---|
| Reno | 306 ms | 1,286 ms | 11 |
| BBR | 302 ms | 1,301 ms | 8 |

Handoffs of this size end during slow start, so the choice made no difference. Full-size handoffs
on a lossy link were not measured; `EventLoopOptions::congestion_control` selects the algorithm.

## Runs with faults
Both runs partitioned hosts both ways and one way, cut the power of a prefill host, a tracker and a
decode host, stepped three clocks by a minute, and spent 36 s at 20 ms and 1% loss.

| | 30 machines, before the change (caa592c) | 139 machines, after it (0903604) |
|---|---|---|
| Requests, all correct | 20,640 | 137,551 |
| Affected; fault goodput | 72; 100% | 303; 99.7% |
| False verdicts; violations | 0; 0 | 0; 0 |
| Fallbacks from healthy pods while packets were lost | about 160 of 6,000 | 8 of 40,000 |

On 139 machines a partition took up to about a second to reach every node, and we timed it from the
start of the command. So detection times there (p50 1.05 s) mostly measure the injection.
