# The single serving path on separate machines

## Problem

The rules for rescues, outliers and placement had been tuned in the simulator and on loopback. We ran them with
8 gateways on 24 machines, and with 32 on 144. docs/benchmarks.md of commit 7201f8f has the
set-ups and the results, and [an earlier entry](real-machines.md) those of 0.2.0. Six copies of the small fleet ran
at once, so variants below ran on different machines and seeds.

## Each gateway learned of a slow link alone

A degradation takes about four failures, and one of 32 gateways sends a pod a request every 2 s. The slow link kept
41% of its share with 8 gateways (1 run), and 77% with 32 (1 run).

| Option | Why |
|---|---|
| Share every result | Not built: 32,000 messages a second. |
| Share only failures | Not built: the peers' failures would count 32 times as much as their successes. |
| Share degradations and trials (chosen) | 8.8% with 8 gateways (3 runs), 41% with 32 (2 runs). |

- At first a gateway whose own trial had failed ignored the others' successes. In the simulator, only 6 of 12 were
  back after 10 s. Now it ignores them only if no other gateway has seen the fault.
- A false degradation now reaches every gateway, and `check` counts it once for each. Their trials end it in 1 to 2 s,
  but the gateway that started it once needed 29 s.
- One gateway must still collect the failures, which took 2 to 13 s in the large fleet. Small prompts also passed
  their trials during the fault. [A later change](pooled-outliers.md) addresses both.

## A lossy network looked like a slow link

A link that is 125 ms behind is expected to stay as slow. With 1% loss and a 20 ms round trip, about one handoff in
25 is that far behind at some time, and then catches up. `LinkJitter` subtracts a multiple of a high quantile of the
delays that other hosts' last 128 deliveries had. Each run has about 4,300 requests.

| Allowance | Rescues | After the first 3 s |
|---|---|---|
| None | 126, 149, 155 | |
| 4 times the 11th longest | 43 | 23 |
| 2, 3, 3 and 4 times the 6th longest | 8, 11, 12, 12 | 2, 2, 7, 0 |
| 3 times the 3rd longest, on noisier machines | 30 | 13 |

We chose 3 times the 6th longest. A new gateway has no samples and its connections are in slow start, so the first
seconds still have needless rescues.

**Wrong guess:** we limited the allowance to 600 ms, and expected only a bad network to reach that. In the large
fleet, the median time until a rescue from a slow link rose from 199 ms to 827 and 856. We attribute that to the
delays of a few starved decode machines, which appear on every host. On the lossy network, 12 of 26,066 deliveries
had been over 375 ms behind. So a limit of 250 ms should cost at most 0.05% more rescues there. That is a
calculation; we did not run it.

## Rescues wasted the links when all were slow

With every link at 42% of its need, 46 handoffs a second fit. A forecast of several seconds always exceeded what the
peers had lost so far, and the budgets of 8 gateways add up to 512 rescues.

| Variant | Runs | Deliveries a second | `slow` rescues | Failed requests |
|---|---|---|---|---|
| As it was | 2 | 13-16 | 515-525 | 5 |
| With `LinkJitter` | 4 | 14-25 | 384-487 | 0 |
| That, and a new placement must also gain the last one's round trip | 5 | 11-26 | 361-478 | 5 |
| The third, and no second attempt while most pods fail | 1 | 29 | 219 | 0 |
| The third, and no rescue for slowness while most pods fail | 5 | 35-39 | 58-70 | 0 |
| All of them | 1 | 40 | 58 | 4 |

We kept only the rule against rescues for slowness. Timelines showed requests that were placed three times, at 300 ms
each, so we expected the third variant to help; it did not. Without second attempts, the p99 of added TTFT was 9.6 s
instead of 5.6 to 6.9. A full queue still drops packets, so 240 to 290 loads in a run end as `silent`, and probes
fail. That is open.

## A decode worker that failed attracted work

Two machines lost 60% of their CPU time to the hypervisor. When their workers went silent, their streams moved. They
then had the fewest streams, won every comparison at all 32 gateways, and failed again. Shared degradations probably
made this worse, because they empty a worker at all gateways at once.

Counting every instance as at least the mean minus 2 stopped that, but then a hot prefix left 2 of 8 instances empty in a
unit test. So the first random sample keeps its true count, which adds at most one share.

| Run of 134,353 requests | Most dispatches to one machine; the mean is about 3,400 | Lost workers | Fallbacks | Slow link: within 500 ms; 1 s | TTFT beyond prefill, p99, ms |
|---|---|---|---|---|---|
| c78b04c, before all these changes | about 3,600 | 514 | 5,763 | 85%; 99% | 897 |
| 85d73e9, with the three above | 10,530 | 8,095 | 8,851 | 54%; 84% | 2,148 |
| Every instance at least the mean minus 2 | 5,146 | 3,473 | 3,704 | 55%; 83% | 1,579 |
| 09bafac | 4,539 | 3,769 | 3,349 | 60%; 85% | 1,512 |
| The same without faults | | | 612 | | 916 |

No request was refused, failed or wrong in any of them. **The first run has the best latencies.** The 600 ms allowance
explains much of the slow link's column. The hypervisor also withheld more in the later runs: 7% of the median decode
machine's time in the first, and 9 to 14% afterwards. We could not separate the two. A run of 85d73e9 without faults was
stopped early, and has no record.

## Errors of the measurement

- `check` assumed that an offer precedes its load, and that an attempt is dispatched once. Neither holds any more. It
  reported 18 missing events in three runs, and aligned clocks only within 620 ms.
- 32 load generators wrote 32 records. We merged them with clock offsets measured before and after each run.
- Four records of the small fleet end 0.02 to 0.8 s before the usual 3 s after the last response.
- An MTU of 1,500 did not reproduce the refusals that [BBR had caused](congestion-control.md), with 0.2.0 either. So
  these runs, at 12 MB/s for each pod, do not confirm that correction.
