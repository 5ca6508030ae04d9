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
