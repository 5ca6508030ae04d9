# Where the time goes

## The final runs: 7acf015

The runs alternated with 7201f8f on a virtual machine with 32 cores, with default settings and the new seeds 1101, 1102 and 1103. No output was wrong in any run.
Devices are timed and bytes are scaled, so only the rows with *real links* say anything about a network.

    kvhandoff bench --scenario scenarios/NAME.json --seed SEED --output-dir out
    kvhandoff bench --scenario scenarios/agents_pod_loss.json --seed SEED --no-faults --output-dir baseline
    kvhandoff report out --baseline-report baseline/report.json

### The target fleet

Each run of `timed_fleet.json` was alone, and completed its 256,000 requests without a refusal, violation or false verdict.

| Fault goodput, % | 7201f8f, by seed | 7acf015, by seed | 7acf015, pooled |
|---|---|---|---|
| Killed pod | 95.7; 97.0; 94.7 | 97.3; 94.1; 95.9 | 95.8 of 1,131 |
| Silent kill | 96.6; 98.4; 97.8 | 98.0; 96.7; 97.0 | 97.2 of 899 |
| Paused pod | 97.7; 97.1; 97.1 | 97.7; 97.9; 97.5 | 97.7 of 1,169 |
| Partitioned host | 97.2; 97.3; 98.0 | 98.1; 97.4; 97.9 | 97.8 of 1,116 |
| Frozen data path | 99.8; 99.8; 100.0 | 100.0; 100.0; 100.0 | 100.0 of 1,655 |
| Slow link | 98.8; 98.6; 98.0 | 98.3; 98.0; 99.7 | 98.6 of 1,257 |
| MTU black hole | 97.3; 32.3; 96.6 | 98.4; 98.0; 97.4 | 97.9 of 1,073 |
| Slow compute | 98.1; 98.4; 97.6 | 97.2; 98.3; 98.4 | 98.0 of 1,027 |
| Repeated pauses | 100.0; 99.4; 99.7 | 99.7; 99.4; 100.0 | 99.7 of 1,044 |
| A quarter of the hosts | 96.6; 90.9; 97.2 | 97.2; 97.4; 96.5 | 97.0 of 1,311 |
| Rescued misses: after a second fault, by local prefill, other | 49, 20, 11; 71, 40, 391; 59, 21, 10 | 36, 5, 11; 55, 7, 8; 36, 13, 11 | 127, 25, 30 |
| CPU-seconds withheld | 3; **503**; 3 | 3; 3; 3 | |

**Eight of ten kinds miss 99%, and no kind has changed beyond its noise.** 70% of the rescued misses were hit by a second fault, because this scenario kills or
pauses a pod every 200 to 400 ms. On a quarter of the fleet, the local prefills were the longest prompts, whose 10 s timeout leaves no time for a second attempt
and a further fallback.

### Agents

Five runs shared the machine. **With seeds 1101 and 1103, the hypervisor withheld 2,200 and 1,200 CPU-seconds, and those runs are void.** They refused 1 to 61% of
the requests, even without a fault, and each had 36 to 172 false verdicts. With seed 1101, six requests failed and `check` reported 22 to 43 violations in each
run; with seed 1103, one in the roll. Their records were not kept. Their session goodput for a lost pod was 23% and 80%.

So each row has one run there. The further seeds ran on 6 CPUs of a busy guest, with development builds from 6d8299d on. None of these had a failed request, violation or false verdict.

| Loss | Seed | Affected turns within 1 s | Median paired wait, ms | Other turns | Refused | Withheld, s |
|---|---|---|---|---|---|---|
| A pod, 7201f8f | 1101; 801 | 98.8% of 481; 98.2% of 437 | 8; 22 | 99.9% | 0; 1 | 23; 16 |
| A pod | 1102; 801 | **98.7% of 452; 98.6% of 430** | 26; 94 | 99.9% | 0 | 44; 4 |
| A decode worker | 1102 | 100% of 375 | 15 | 99.9% | 0 | 44 |
| A quarter of the pods | 1102; 801 | 96.5% of 433; 96.8% of 493 | 48; 65 | 99.9% | 0 | 44; 27 |
| Every node in turn | 1102; 901 | 98.0% of 2,545; 98.1% of 2,648. Of all turns, 99.6%; 99.7% | 80; 120 | 99.8%; 99.9% | 11; 1 | 44; 9 |
| Real links, a pod | 1102; 904 | **95.6% of 431; 94.5% of 436** | **107; 137** | 99.6% | 0 | 36; 6 |
| Real links, a decode worker | 1102; 904 | **87.7% of 413; 84.6% of 369** | **177; 148** | 99.7%; 99.6% | 0 | 36; 2 |
| Partial caches, a pod | 905 | **48% of 379** | **1,185** | 97.6% | 40 | 2 |
| Partial caches, a decode worker | 905 | **94.9% of 410** | 45 | 98.7% | 10 | 2 |

*Real links* limit each node to 25 GB/s at 128 KiB a token, in the baseline too. *Partial caches* have 1,200,000 tokens; [partial-caches.md](partial-caches.md) explains both.
The roll's one refusal with seed 901 reached a gateway before it was ready; the 11 were not examined.

| Without a fault | This code | Strict affinity |
|---|---|---|
| `agents_cold_start` at half size, seed 903: timely turns of 9,457 | 9,440 | 9,251 |
| `agents_small_caches`, the same | **7,917** | 7,929 |
| `chat_conversations`, seeds 1101 and 1102: computed over new tokens | **1.055; 1.058** | |

| A pod's loss, seed 1102: median; mean; slowest, in ms | All 22,147 turns | The affected turns |
|---|---|---|
| **TTFT** | 242; 384; 2,287 | 289; 461; 7,092 |
| Its limit | 142; 281; 1,439 | 161; 274; 3,679 |
| Attempts that failed, with their detection | 0; 1; 75 | 0; 47; 2,296 |
| History load | 8; 21; 50 | 33; 42; 20 |
| Queue for a device | 10; 41; 524 | 0; 46; 1,054 |
| Prefill, with the steps that interrupt it | 153; 295; 1,593 | 175; 295; 3,685 |
| The other phases: mean | 26 | 31 |

The five runs shared the CPUs, which probably explains why loads and the other phases took longer than in the next section. A kill was detected after a median of 28 ms,
45 of the 46 requests in flight had at most 500 ms added, and a restarted pod served a transfer after a median of 337 ms.
Ranks computed for 63% of the time, and decode devices spent 1.3% on prefill.

**The limit is still the lost progress of a long prefill:** nearly all misses after the loss of pods were first turns whose attempt a kill had discarded.

## Agents on a new seed: 227d107

These are three runs of the next section's commands with `--seed 801`, each beside its own baseline on the other 16 cores. The load is 61%.
None of the six had a wrong output, failed request, violation or false verdict. **Run 3 and the baseline of run 2 each refused one of 25,252 requests.**
Their records were not kept; a later run showed [the cause](bugs/refusals-beside-idle-ranks.md). The hypervisor withheld 8, 2 and 2 CPU-seconds.
The limit and the units are as in the next section, and these runs too say nothing about a real network.

| Median; mean; slowest | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| **TTFT of all turns**, about 22,445 after the warm-up | 181; 323; 2,771 | 181; 321; 2,598 | 181; 321; 2,405 |
| Its limit | 141; 279; 2,032 | 141; 279; 1,963 | 141; 279; 1,775 |
| Attempts that failed, with their detection | 0; 1; 128 | 0; 1; 78 | 0; 1; 92 |
| History load | 2; 3; 4 | 2; 3; 3 | 2; 3; 3 |
| Queue for a device | 2; 24; 505 | 2; 23; 426 | 2; 23; 436 |
| Prefill, with the steps that interrupt it | 150; 289; 2,127 | 150; 290; 2,086 | 150; 289; 1,866 |
| **TTFT of the affected turns** | 176; 395; 10,256 | 203; 350; 4,292 | 194; 357; 7,025 |
| Its limit | 138; 277; 6,082 | 154; 262; 2,334 | 141; 260; 3,629 |
| Attempts that failed, with their detection | 0; 73; 4,145 | 0; 47; 1,937 | 0; 53; 3,193 |
| History load | 4; 5; 4 | 4; 5; 0 | 4; 5; 2 |
| Queue for a device | 0; 20; 11 | 0; 18; 17 | 0; 20; 60 |
| Prefill, with the steps that interrupt it | 151; 292; 6,092 | 170; 276; 2,335 | 152; 273; 3,767 |
| **Session goodput** | 98.4% of 436 | 98.9% of 450 | 98.9% of 470 |

The other phases add a mean of 5 ms. In each run, 99.9% of the unaffected turns were within 1 s of the baseline.

| After a kill: when half, 90% and all had finished | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Gateways and decode workers know the verdict | 9, 14, 19 | 7, 9, 12 | 7, 10, 18 |
| The 45, 48 and 48 requests in flight have left the pod | 8, 12, 16 | 7, 11, 14 | 6, 11, 15 |
| They have their first token; 45, 47 and 47 had at most 500 ms added | 353, 4,459, 9,497 | 439, 2,538, 5,389 | 350, 3,020, 6,836 |
| From the fault's end, the seven pods serve a transfer again | 510, 1,199, 1,199 | 454, 797, 797 | 409, 1,718, 1,718 |

| Devices, over the whole run | Range of the three runs |
|---|---|
| Ranks computing: mean; 10th and 90th percentile | 63%; 53-54%, 77-78% |
| Decode devices in decode steps; in prefill | 39-40%; at most 0.1% |
| Host CPUs of ranks, decode workers, gateways, trackers | 1.1, 1.0-1.1, 0.8, 0.1 cores |

### Why the slowest turns were slowest

26, 22 and 20 turns were refused or took over 1 s longer than in the baseline. 66 of those 68 were first turns. By their largest delay:

| Cause | Turns in runs 1, 2 and 3 |
|---|---|
| It waited in a rank's queue, without a failed attempt | 11, 13, 8 |
| A kill discarded its first attempt, up to 9 s after its arrival | 7, 5, 5 |
| Other work overtook it, without a failed attempt on a rank | 7, 4, 5 |
| Other work overtook its local prefill, after a fallback for its deadline | 1, 0, 0 |
| It was refused | 0, 0, 1 |
| A second turn computed its history again | 0, 0, 1 |

**The limit is still the lost progress of a long prefill.** In each run, the discarded attempts equal the misses of session goodput in number.
For the slowest affected turns, the failed attempt is 94% or more of the time above their limit.

### Against 274a0e1

That is one run with another seed, at 63% load and with 57 CPU-seconds withheld, so small differences cannot be attributed to the code.
No older commit was run with seed 801.

| | 274a0e1, one run | 227d107, three runs |
|---|---|---|
| Session goodput | 98.4% | 98.4-98.9% |
| TTFT over its limit: mean of all turns; slowest affected turns | 1.18; 2.0 | 1.15-1.16; 1.7-1.9 |
| Requests in flight with at most 500 ms added | 35 of 41 | 139 of 141 |
| Largest share of a decode worker's time in prefill | 18% | 0.2-4.7% |
| Median time until a restarted pod serves a transfer | 192 ms | **409-510 ms** |
| Refused requests, with the baselines | 0 of 54,550 | **2 of 151,512** |

## Agents with history loads: 274a0e1

This is one run and its baseline without faults, at the same time, each on 16 of a virtual machine's 32 cores, with a seed that nothing was tuned to.
It has 128 ranks, an eighth of the target for agents, at 63% load, and seven pods are killed. Both runs completed all 27,275 requests,
with no wrong output, violation or false verdict. The hypervisor withheld 57 CPU-seconds from the machine.

    kvhandoff bench --scenario scenarios/agents_pod_loss.json --seed 502 --output-dir agents
    kvhandoff bench --scenario scenarios/agents_pod_loss.json --seed 502 --no-faults --output-dir baseline
    kvhandoff report agents --baseline-report baseline/report.json

**The limit** of a turn is the prefill of its uncached tokens on an idle rank, at 110 us a token. Devices are timed and bytes are scaled, so
**the run says nothing about a real network**: at 128 KiB a token it would have moved 42 TB, of which 34 are history loads.
[history-plans.md](history-plans.md) has runs on throttled links.

Times are in milliseconds. *Slowest* is the mean of the 1% of turns that are furthest above their limit. Medians do not add up.

| Median; mean; slowest | All 24,280 turns after the warm-up | The 485 affected turns |
|---|---|---|
| **TTFT** | 184; 314; 2,686 | 195; 375; 6,978 |
| **Its limit** | 141; 266; 1,938 | 149; 261; 3,528 |
| Upload, placement, transfer tail and delivery: mean | 5 | 5 |
| Attempts that failed, with their detection | 0; 1; 87 | 0; 49; 2,763 |
| History load | 2; 3; 4 | 5; 6; 0 |
| Queue for a device | 2; 26; 432 | 0; 25; 191 |
| Prefill, with the steps that interrupt it | 150; 279; 2,156 | 163; 288; 4,021 |
| Within 1 s of the same turn in the baseline | 99.9% of the unaffected ones | 477, or 98.4% |

| After a kill | When half, 90% and all had finished |
|---|---|
| Gateways and decode workers know the verdict | 7, 10, 14 |
| The 41 requests in flight have left the pod | 7, 12, 16 |
| They have their first token; 35 had at most 500 ms added | 397, 4,135, 4,430 |
| From the fault's end, the seven pods serve a transfer again | 192, 1,187, 1,187 |

| Devices, over the whole run | |
|---|---|
| Ranks computing: mean; 10th and 90th percentile | 65%; 56%, 76% |
| Decode devices in decode steps; in prefill | 39%; 0.6% |
| Host CPUs of ranks, decode workers, gateways, trackers | 1.2, 1.2, 0.8, 0.1 cores |

A device that does not compute waits for a request. Sending takes no device time, and nothing waits for a disk.

### Why the last ones were last

The mean TTFT is 1.18 times its limit, against 2.1 in the earlier table, which has another seed and larger blocks. For the slowest affected turns it is 2.0 times.
28 turns took over 1 s longer than in the baseline. **All were first turns**, whose prompts are long and uncached. By their largest delay:

| Cause | Turns |
|---|---|
| It waited in a rank's queue, without a failed attempt | 10 |
| Other work overtook it, without a failed attempt on a rank | 9 |
| A kill discarded its first attempt | 8 |
| Other work overtook its local prefill, after a fallback for its deadline | 1 |

What stands in the way is the lost progress of a long prefill, which would have to be handed off in complete parts.
Load is also still uneven at the extremes: one decode worker was busy for only 2% of the run, and one spent 18% on prefill.

## The target fleet: 99e9b17 against 274a0e1

History loads, hedging and the trackers' changes lie between these commits. The runs alternated, old first, on 32 otherwise idle cores, with seed 501.
**The scenario is `timed_fleet.json` shortened from 165 to 108 s**, equally for both: the same fleet, load and ten fault kinds, with half the
repeats or targets of each. The faults start at 12, 21, 30, 39, 48, 58, 67, 77, 88 and 98 s.

Every run completed all 167,425 requests: none was refused or failed, and there was no wrong output, violation or false verdict.
Cells list runs 1, 2 and 3. Fault goodput is the percentage within 500 ms, with the count of affected requests in parentheses.

| | 99e9b17 | 274a0e1 |
|---|---|---|
| Paused pod | 98.8 (255), 97.4 (270), 97.3 (262) | **96.5 (259), 96.9 (260), 96.8 (250)** |
| Partitioned host | 97.4 (231), 97.0 (235), 95.6 (206) | 96.1 (255), 96.9 (255), 97.8 (269) |
| Frozen data path | 99.6 (283), 100 (280), 100 (288) | 99.3 (278), 99.6 (272), 100 (267) |
| MTU black hole | 86.4 (302), 91.3 (312), 92.6 (340) | 91.5 (316), 92.9 (310), 93.1 (364) |
| A quarter of the hosts paused | 78.0 (232), 73.8 (267), 74.6 (260) | 81.4 (221), 75.8 (244), 78.4 (236) |
| Kill | 93.9 (196), 95.5 (199), 96.7 (184) | 95.5 (177), 92.0 (188), 94.6 (186) |
| Silent kill | 97.2 (143), 96.8 (155), 96.5 (144) | 96.5 (141), 95.2 (146), 98.7 (155) |
| Slow link | 78.1 (187), 82.8 (198), 83.2 (185) | 82.2 (180), 82.3 (181), 87.6 (201) |
| Slow compute | 91.0 (255), 91.6 (227), 91.3 (300) | 92.9 (324), 89.0 (228), 94.2 (240) |
| Repeated pauses | 95.3 (321), 95.3 (320), 92.5 (253) | 93.3 (315), 96.4 (308), 98.1 (313) |
| TTFT p50 in ms; its limit is 164 | 178, 175, 174 | 176, 174, 174 |
| TTFT p99 in ms; its limit is 1,677 | 1,750, 1,747, 1,743 | 1,760, 1,758, 1,746 |
| CPU seconds of ranks | 521, 482, 462 | 507, 458, 443 |
| Of decode workers | 584, 547, 520 | 569, 513, 494 |
| Of gateways | 459, 435, 420 | 453, 418, 410 |
| Of trackers | 52, 48, 45 | 46, 41, 40 |
| CPU seconds that the hypervisor withheld | 270, 65, 4 | 156, 5, 3 |

The ranges of fault goodput overlap for nine kinds. For a paused pod every new run is below every old one, by 0.6 points between the medians.
That is under two requests a run, and three runs cannot tell it from noise. CPU time fell with the withheld time, which favours the later run of each pair.
In the last pair, where almost none was withheld, the new code used 4% less.

## Before history loads: ff2c5b5

These runs use the code of ff2c5b5 on one virtual machine with 32 cores, with timed devices and scaled bytes. Each column is one run, on a seed that
nothing was tuned to. No output was wrong, no request was refused or failed, and there was no false verdict.

    kvhandoff bench --scenario scenarios/timed_fleet.json --seed 202 --output-dir fleet
    kvhandoff bench --scenario scenarios/agents_pod_loss.json --seed 203 --paired --output-dir agents

The first has the full target fleet, 512 ranks and 200 decode workers, at 80% load. Its answers are short, so it held 3,680 streams and not 30,000.
The second has 128 ranks, an eighth of the target for agents, at 55% load on 16 of the cores. The hypervisor withheld 136 and 10 CPU-seconds.

**The limit** of a turn is the prefill of its uncached tokens on an idle rank, at 110 us a token. It leaves out the transfer, which overlaps the prefill.
At 128 KiB a token the two runs would have moved 75 and 158 TB, so **they say nothing about a real network**: the second would need 14 GB/s from each rank,
because every handoff sends the whole history.

### The table

Times are in milliseconds. *Slowest* is the mean of the 1% of turns that are furthest above their limit. Medians do not add up.

| | The target fleet, ten fault kinds | Agents, seven pods killed |
|---|---|---|
| **All turns** | 240,044 | 21,468 |
| TTFT beside its limit: median | 176; 165 | 348; 141 |
| The same: mean | 280; 264 | 578; 274 |
| The same: slowest | 1,133; 572 | 7,267; 3,025 |
| **Affected turns** | 5,117 | 402 |
| TTFT beside its limit: median | 540; 277 | 469; 146 |
| The same: slowest | 3,883; 1,505 | 10,228; 3,013 |
| Upload, placement, transfer tail and delivery: mean | 8 | 5 |
| Attempts that failed, with their detection: median; slowest | 263; 1,551 | 0; 4,122 |
| Queue for a device: mean; slowest | 25; 266 | 175; 145 |
| Prefill, with the steps that interrupt it: median; slowest | 280; 2,063 | 254; 5,957 |
| **Phases after a fault: when half, 90% and all had finished** | a quarter of the hosts paused | a pod killed |
| Gateways and decode workers know the verdict | 454, 478, 507 | 5, 8, 12 |
| Requests in flight have left the pod | 302, 488, 576 | 6, 8, 10 |
| They have their first token | 766, 1,533, 3,831 | 1,019, 5,129, 9,407 |
| From the fault's end, pods serve a transfer again | 105, 122, 156 | 2,615, 36,666, and one never |
| **Devices, over the whole run** | | |
| Ranks computing: mean; 10th and 90th percentile | 82%; 81%, 84% | 51%; 15%, 82% |
| Decode devices in decode steps; in prefill | 39%; 1.5% | 23%; 37% |
| Host CPUs of ranks, decode workers, gateways, trackers | 4.3, 4.9, 3.9, 0.4 cores | 0.8, 0.9, 0.6, 0.1 cores |
| **Result** | fault goodput 73% for that kind, 81 to 100% for the others | session goodput 89.5% |

A device that does not compute waits for a request. Sending takes no device time, and nothing waits for a disk. The phase rows count the
requests that left within 600 ms of the fault: 528 of 534, and 53 of 53.

### Why the last ones were last

**The target fleet waits.** Without a fault it is within 7% of the limit. 423 rescued requests missed the 500 ms. By their largest delay:

| Cause | Requests | Mostly under |
|---|---|---|
| The second attempt waited for a rank | 167 | a quarter of the hosts paused (122), which leaves less capacity than the load needs |
| The rescue came after more than 400 ms | 152 | a slow link (66), slow compute (44), an MTU black hole (35) |
| A second rescue | 79 | pauses and partitions, which overlap in this scenario |
| Local prefill, which gets 60% of a device | 22 | kills |
| Other prompts overtook it | 3 | |

So the next steps are an earlier rescue from slowness, and second attempts that need not wait for long steps.

**The agents' fleet has more work, spread unevenly.** Detection takes 6 ms and is no longer the cost.

- The slowest turns lose a long prefill, or compute a history again on a rank that never had it.
- The lost pods' conversations stay on their decode workers for good. Those then spend 37% of their time on prefill, against 2% without the loss of a pod.
- Meanwhile the restarted pods are nearly idle, and one got no request, which `check` reports as `pod_not_used`. One decode worker was idle too.
- Three handoffs fell back as `stalled` without a frozen path. In an earlier run, such a handoff had sent its cached prefix,
  and then waited 1.7 s behind a second attempt.

What stood in the way was that a history could not move. [history-failover.md](history-failover.md) counts the misses by cause.
