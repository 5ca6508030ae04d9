# The cheaper turn against the release

Commit 65e23bc and the named commits ran alternately, on a machine with 32 AMD EPYC vCPUs that ran nothing else. *Main* is the newer one.
Its one-thread gaps are those before [a fix](bugs/burst-of-starts-delays-tokens.md). The higher CPU time of a token with seven threads is **unexplained**.

## 1. Gateway, candidate 350fb93e
Both versions used main's measure_gateway.py and main's `bench`; the gateway and engines are each version's own.
One-CPU cases ran in three concurrent groups on disjoint CPUs; the others ran alone.
Withheld CPU-seconds: release 0, 5, 0; main 0, 4, **141** (so discount main's third run). No wrong output or failed request.

| Case | Figure | Release | Main |
|---|---|---|---|
| 1 thread, HTTP, 2,000 | gap p99, ms | 57, 72, 63 | **82, 108, 77** |
| | longest, ms | 101, 101, 104 | **129, 195, 153** |
| | us a token | 16.8, 23.1, 17.5 | 19.0, 18.5, 19.2 |
| 1 thread, multiplexed, 2,000 | gap p99 | 57, 66, 55 | 56, 62, 58 |
| | longest | 106, 85, 103 | 106, 102, 121 |
| | us | 10.1, 12.0, 10.1 | 11.3, 12.3, 11.0 |
| 1 thread, multiplexed, 3,000 | gap p99 | 67, 77, 74 | **82, 132, 118** |
| | longest | 112, 127, 115 | **136, 166, 209** |
| | us | 11.4, 13.0, 11.7 | 11.9, 16.3, 14.3 |
| 3 threads, HTTP, 5,900 | gap p99 | 75, 105, 62 | 67, 65, 158 |
| | longest | 187, 223, 144 | 146, 180, 286 |
| | us | 20.3, 25.0, 18.2 | 18.2, 23.4, 20.1 |
| 7 threads, multiplexed, 15,000 | gap p99 | 53.5, 53.5, 53.5 | **58, 59, 66** |
| | longest | 274, 263, 277 | **331, 425, 416** |
| | us | 12.5, 12.9, 11.9 | **14.4, 14.4, 15.2** |
| 1,200 streams, 100 bodies of 1 MB | gap p99 | 52.5, 52.5, 53.0 | 51.9, 52.5, 53.5 |
| | longest | 69, 73, 66 | 96, 83, 69 |
| chat:100:10000 | ms a turn | 0.69, 1.07, 0.69 | 0.78, 0.80, 0.76 |
| chat:40:290000 | ms | 1.62, 1.88, 1.65 | 1.40, 1.52, 1.40 |
| chat:20:1000000 | ms | 4.65, 5.45, 4.68 | 2.74, 3.04, 2.83 |
| turns:60:1000000 | ms | 5.38, 5.59, 5.03 | 2.16, 2.06, 3.02 |
| moves:40:100000 (multiplexed, 2 workers) | ms a move | 18.4, 22.2, 18.3 | 0.68, 0.67, 0.36 |

The script has no refusal case. vllm-router 0.2.0 installed, but kept waiting for the fake workers to become healthy: not measured.

## 2. timed_fleet.json, candidate c09eb44d
Each version used its own `bench`, report and checker, because `bench` launches its own executable.
Main's report no longer counts a stream that moves to the faulty pod as affected, and its checker changed.
No run had a failed request, wrong output, false verdict or violation. Starred runs lost over 1,600 CPU-seconds: not comparable.

| Within 500 ms, % | Release 9101 | Main 9101 | Release 9102 | Main 9102* | Release 9103* | Main 9103* |
|---|---|---|---|---|---|---|
| Withheld CPU-seconds | 3 | 3 | 4 | 1,858 | 2,017 | 1,653 |
| Refused of 256,000 | 0 | 0 | 0 | 8,034 | 4,211 | 0 |
| All kinds | 98.5 | 98.7 | 98.1 | 31.2 | 43.9 | 97.9 |
| Kill | 96.8 | 97.1 | 95.7 | 6.2 | 49.0 | 96.5 |
| Silent kill | 98.6 | 97.6 | 98.2 | 12.7 | 50.7 | 98.0 |
| Pause | 98.4 | 98.2 | 97.7 | 87.0 | 48.9 | 99.0 |
| Partition | 98.7 | 98.5 | 98.0 | 92.7 | 5.2 | 97.7 |
| Frozen data path | 100 | 100 | 100 | 98.0 | 72.9 | 98.5 |
| Slow link | 98.3 | 98.3 | 99.2 | 96.7 | 95.5 | 97.7 |
| MTU black hole | 98.8 | 97.3 | 97.7 | 97.2 | 96.4 | 96.3 |
| Slow compute | 97.1 | 99.7 | 98.2 | 30.7 | 84.6 | 100 |
| Repeated pauses | 99.2 | 100 | 99.7 | 99.1 | 57.0 | 99.7 |
| A quarter of the hosts | 97.7 | 98.8 | 95.8 | 55.8 | 45.4 | 96.1 |
| Nodes' CPU-seconds | 2,236 | 1,824 | 2,184 | 2,644 | 2,829 | 2,531 |

Slowest return to the fair share after a slow link: main 10.4 s in seed 9101 (at most 3.5 s in 9102), release at most 3.5 s in all three.

## 3. agents_roll.json --paired, seed 9201, candidate bb702c76
One run each, at the same time on 16 CPUs each, with each version's own `bench`. Withheld: 4 CPU-seconds (2 in the baselines).
No refusal, failure, wrong output, false verdict or violation. agents_pod_loss.json was not run.

| | Release | Main |
|---|---|---|
| Session goodput | 99.2% (2,540 of 2,560) | 99.5% (2,402 of 2,414) |
| Paired wait p50, p99, max, ms | 9, 731, 27,690 | 3, 488, 11,350 |
| Other turns within 1 s | 99.97% | 99.95% |
| Late bytes discarded | 7.7 MB | 34.3 MB |
