# A burst of new requests delayed the tokens of running streams

**Found by** comparing `measure_gateway.py` with 65e23bc. With one relay thread near saturation, the p99 of the token gaps was up to 1.7 times that of the release.

**Cause.** 2d209be5 replaced "one start in each pass of the loop while 16 requests are overdue" with [pacing](../throughput-limit.md#pacing), which begins only after 0.6 s of
starvation. The benchmark starts 1,500 streams a second, so the starts took the CPU time of the tokens for about a second. No test covered the old rule.

A p99 for each second showed it: only the interval from 1 to 2 s was consistently worse, and all builds had 51 to 69 ms in the steady state. With 2,500 multiplexed streams:

| Build | Gap p99 from 1 to 2 s, ms |
|---|---|
| 65e23bc | 82; 95 |
| 238bf2f | 93; 81 |
| 9ba29224, before pacing | 72; 107 |
| 9fe65858, with pacing | 194; 211 |

**Fix.** The old rule is back, in front of the pacing. It acts at once on a burst, and the pacing acts on a lasting starvation.

Three alternating runs, with one CPU for the gateway and three for 24 workers and the clients. The machine's other CPUs were busy. Every request succeeded with the correct output.

| Protocol, streams | Figure, ms | 65e23bc | Before | After |
|---|---|---|---|---|
| Multiplexed, 2,500 | Gap p99 | 82; 73 (two earlier runs) | 125; 119; 120 | 82; 80; 92 |
| | Longest gap | 123; 135 | 204; 281; 236 | 142; 127; 128 |
| | TTFT p99 | 483; 451 | 73; 96; 82 | **676; 682; 806** |
| HTTP, 1,700 | Gap p99 | 65; 64; 63 | 72; 106; 99 | 64; 66; 59 |
| | Longest gap | 110; 96; 94 | 144; 198; 186 | 95; 91; 126 |
| | TTFT p99 | 1,115; 1,050; 876 | 129; 321; 184 | **985; 1,061;** 60 |

**Cost.** The requests of such a burst wait for their first token again, as in the release. The curves in [throughput-limit.md](../throughput-limit.md) were measured without the rule.

**Test.** `Arrival.OtherTasksRunBetweenStartsWhileManyRequestsAreOverdue`. Without the fix, one task starts all 8 held requests.

**Not explained.** With 7 threads, 15,000 streams and 24 workers, a token took 14.4 to 15.2 us instead of the release's 11.9 to 12.9. That case was not repeated with the fix.
Two threads with 3,000 streams and 5 workers did not reproduce it, and had a gap p99 of 62 to 69 ms with every build:

| Build | A token, us |
|---|---|
| 65e23bc | 11.7; 12.6; 10.2 |
| 238bf2f | 11.4; 11.2; 10.1 |
| 9ba29224, which [moves connections](../periodic-traffic.md#one-thread-for-the-streams-of-a-worker) between threads | 12.2; 12.1; 10.3 |
| With the fix | 12.3; 11.7; 11.0 |

The third row is 2 to 8% above the second in each run, which is within the spread between runs. It remains the suspect: with few workers, one thread relays a step of hundreds of tokens, and few packets are saved.
