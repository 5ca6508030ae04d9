# Where the time goes

These runs use the code of ff2c5b5 on one virtual machine with 32 cores, with timed devices and scaled bytes. Each column is one run, on a seed that
nothing was tuned to. No output was wrong, no request was refused or failed, and there was no false verdict.

    kvhandoff bench --scenario scenarios/timed_fleet.json --seed 202 --output-dir brief
    kvhandoff bench --scenario scenarios/agents_pod_loss.json --seed 203 --paired --output-dir agents

The first has the brief's full fleet, 512 ranks and 200 decode workers, at 80% load. Its answers are short, so it held 3,680 streams and not 30,000.
The second has 128 ranks, an eighth of the target for agents, at 55% load on 16 of the cores. The hypervisor withheld 136 and 10 CPU-seconds.

**The limit** of a turn is the prefill of its uncached tokens on an idle rank, at 110 us a token. It leaves out the transfer, which overlaps the prefill.
At 128 KiB a token the two runs would have moved 75 and 158 TB, so **they say nothing about a real network**: the second would need 14 GB/s from each rank,
because every handoff sends the whole history.

## The table

Times are in milliseconds. *Slowest* is the mean of the 1% of turns that are furthest above their limit. Medians do not add up.

| | The brief's fleet, ten fault kinds | Agents, seven pods killed |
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

## Why the last ones were last

**The brief's fleet waits.** Without a fault it is within 7% of the limit. 423 rescued requests missed the 500 ms. By their largest delay:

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

What stands in the way is that a history cannot move. [history-failover.md](history-failover.md) counts the misses by cause.
