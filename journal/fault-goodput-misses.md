# The misses of fault goodput

It continues [slowest-requests.md](slowest-requests.md).

## Problem
On `timed_fleet.json`, eight of ten fault kinds missed 99%, and kills had 95.8%. About 0.4% of the handoffs on busy CPUs also fell back without a fault.

## Method
We read the timeline of every miss, from three sources.

| Name | What ran |
|---|---|
| Simulated | `simulate_rescue 32 1 COUNT CASE --fault-duration-ms D --fault-interval-ms I`, where a pod has faults as often as in `timed_fleet.json`. A seed gives 300 to 550 affected requests. It now counts the misses after a second fault. |
| A quarter | Real processes: a quarter of that scenario's pods, decode workers, gateways and load, on 4 or 5 CPUs. |
| Agents | Real processes: half of `agents_pod_loss.json`, with a pause of 1.2 s every 2.5 s. |

## The limit
A request's least added TTFT is its detection time, about 10 ms after a kill and 250 to 300 ms after a silence, if an idle rank takes it at once.

But the scenario gives a pod a fault every 200 or 400 ms, and the second attempt of a request in flight runs for 604 ms on average. If that attempt meets the next fault, its progress is
lost too, and all of it counts against the first fault. With the scenario's lengths, that makes **2.0% of the requests of a kill miss, and 2.4% of those of a pause**, whatever the
gateway does. Simulated kills had 10 misses of 399 and pauses 10 of 819, and every one followed a second fault. **So this scenario cannot show 99% for kills, pauses or partitions.**

| Way around it | Why it was not built |
|---|---|
| Keep the verified prefix of an attempt | No block of an abandoned attempt may be used. |
| Run two second attempts on different hosts | It doubles the work of recovery when capacity is lowest, for two independent failures within a second. |
| Prefer local prefill | It adds 0.67 of the prefill time, which is a miss for the long prompts that run this risk. |
| Prefer pods that have just returned | It works only because the scenario visits the pods in order. |

## The other causes

| Cause | Found in | Change |
|---|---|---|
| After a large loss, all gateways choose the same idle ranks. A request that lost that race three times waited for up to 1.2 s. | A quarter of the hosts | An urgent prefill may leave a reported queue four times instead of twice. It still leaves a silent instance only twice. |
| A request that had left a silent rank before its arrival needed a gain of half its prefill time to leave a queue. | The same | Every urgent request counts only its own time. |
| A last step of 100 to 190 ms stayed on an impaired pod, for an assumed slowdown of 4. It was rescued 700 ms later, just before its end. | Slow compute | The assumed slowdown is 8. The most progress that it can discard is still 1.5 s. |
| A trial on a degraded pod has no second instance with a symptom, and so left only after 530 ms. | Slow compute | A late handoff on a degraded pod counts as impaired. |
| A long second attempt avoided ranks with cached turns, and so chose one with another long prompt. That one needs a chunk every 400 ms, which cost up to 1.9 s. | Agents | The cost of an urgent prompt has that shared time instead of the share of cached turns. |
| During a history load of 4 to 20 ms, the rank queued two steps of another prompt, or 450 ms. | Agents | An urgent prefill compares its plans again when its load ends. |
| A decode worker overestimated its local prefill by up to 80%. A long prompt then had no time for a second attempt and a further fallback, and lost 1.2 to 1.5 s. | 3 of 13 such misses on a quarter | [The fake worker's probes](bugs/probes-in-phase-with-decode-steps.md) no longer keep one phase. |

## Each change by itself
These are simulated runs with temporary switches. Cells have the share within 500 ms for each seed.

| Change | Fault | Without | With |
|---|---|---|---|
| Six placements of an urgent prefill | a quarter | 97.0; 98.8 | 99.5; 99.1 |
| Also, every urgent request counts only its own time | a quarter | 99.5; 99.1 | 99.8; 98.9 |
| Four placements, but only after the assignment | a quarter | 97.3; 96.4 | 97.8; 99.1 |
| Four placements, also before it | a quarter | 97.8; 99.1 | 99.3; 99.5 |
| A late trial counts as impaired | slow compute | 98.2; 97.1; 97.6 | 97.7; 98.2; 98.9 |
| Also a slowdown of 8 | slow compute | 97.7; 98.2; 98.9 | 99.8; 99.8; 99.8 |
| The same, if the real slowdown is 10 | slow compute | 94.3 | 98.9 |
| The same, if it is 3 | slow compute | 99.3 | **98.8** |

The runs with a slowdown of 8 also had the other changes, which concern silences and queues. The second row is within the noise. It stays because two real misses had exactly that cause, and it adds no condition.

The cost of an urgent prompt had one pair of runs on agents, together with the first two rows. Long second attempts that lost over 1 s without a second fault went from 2 to 0 (3 in
another old run), but **the share stayed at 94.7% and 94.5%.** The check after a history load answers two of that run's four other misses, and has a test but no run of its own.

## Result
The simulated seeds 11 to 13 are new, except that 11 and 12 showed the need for the fourth row above. *Other* counts fallbacks of requests that met no fault.

| Simulated fault | 238bf2f | Now | Misses without a second fault | Other |
|---|---|---|---|---|
| A quarter of the hosts | 97.3; 96.4; 97.9 | 99.3; 99.5; 99.6 | 46 to 9 | 48 to 0 |
| Slow compute | 99.2; 97.5 | 100; 100 | 13 to 0 | 2 to 1 |
| Slow link | 99.1; 99.3 | **98.3; 98.9** | 3 to 3 | 0 to 1 |
| MTU black hole | 98.2 | 99.2 | 0 to 0 | 0 to 0 |
| 15% loss | 99.3 | **98.7** | 1 to 0 | 2 to 0 |
| Pause | 98.5 | **98.7** | 0 to 0 | 5 to 4 |

Real processes ran alternately with the new seeds 21 to 23, on a quarter of the fleet and with faults that do not overlap. The new builds also have other changes of the same day.

| Real fault | 238bf2f | Now |
|---|---|---|
| A quarter of the hosts, about 200 requests a run | 98.4; 98.4; 99.0 | **98.4**; 99.0; 100 |
| Pause, about 100 | 97.8; 98.9; 98.9 | 100; 100; 100 |
| Slow compute, about 280 | 99.6; 99.1; 98.3 | **98.9**; 99.6; 100 |

**One more run with seed 21 had 36.6%, 100% and 83.7%.** Its gateways held requests and refused 783, in a build with the first version of pacing by starvation. The table has the build after its correction.

Agents had 72.8% and 53.9% with 238bf2f, and 96.6% and 96.5% now. Both builds ran at once on 5 CPUs, which starved the old one, so that mostly shows the cheaper turns. Of the 10 new misses, 4 followed a second fault.

## Fallbacks without a fault
[One pause counted twice, and a silent link's rate was projected](bugs/short-pause-discards-a-handoff.md). Each process of a fleet with 64 ranks and prompts of 9,000 tokens was
stopped for 20 to 200 ms every 3 s on average. Each cell is one run of about 1,730 requests.

| Design | Fallbacks | TTFT above the prefill time: p99; maximum, ms | MTU black hole, simulated |
|---|---|---|---|
| 238bf2f | 19 | 621; 4,831 | 98.6% |
| A projected delay is at most 32 times the backlog's age | 9 | 344; 1,263 | |
| **No rate from a silent link, and a pause counts once** | 1 | 220; 779 | 99.0% |
| Also no delay from a silent link's backlog | 3 | 228; 2,435 | 97.8% |

With three new seeds, side by side, 238bf2f had 31, 19 and 30 fallbacks of about 1,815 requests, and the final code 2, 5 and 3. The p99 was 1,014, 475 and 778 ms against 203, 230 and 198,
and the maximum 8,595, 5,744 and 5,654 ms against 814, 1,166 and 772.

## Costs
- A long prompt now outlasts one silence of its link. Under 15% loss, 3 of 862 simulated requests missed without a second fault, against 1 of 856. Under a slow link, 21 of 2,299 missed after a second fault, against 13 of 2,264.
- A slow pod keeps 11 to 15% of its share of the requests, against 7 to 9%, so about a fifth more requests meet it. We suppose that the cause is the earlier rescues, which count as no failure.
- An urgent prefill can send its body two more times.

## What failed
| Option | Result |
|---|---|
| An overdue step is expected to last twice as long again, as a silence is | 97.3% became 98.8% for slow compute. But it rescued prompts that were almost complete, which made one miss of 527 ms one of 977. |
| Any late handoff on a suspect pod counts as impaired | 98.3%, against 98.2% for degraded pods only. Suspicion is common on busy CPUs. |

**Wrong guess:** we took the decode worker's high estimate for a margin of the policy, and nearly weakened the reserve for a second attempt.

## What remains
- Second faults, as above.
- After a quarter's pause, a rescue can still wait for two steps of a rank, or share a decode worker with another one.
- On a slow link, about 2 requests in 1,000 stay although only their last step is missing. The mean rate then seems to include bytes that arrived before the fault.
- A trial on a slow pod still leaves after 520 ms now and then. We did not find out why.
- A gateway counts silence in ticks, and a saturated one skips ticks. With all of `agents_pod_loss.json` on 4 CPUs, 238bf2f noticed a pause after up to 690 ms, held requests for seconds, and reached 19.5%.

## Streams of a killed decode worker
[recovery-budget.md](recovery-budget.md) found their median gap up to 57 ms longer than in 65e23bc. That did not repeat on an eighth of `decode_faults.json`, with 2 gateways and
only the four kills, on 4 CPUs. Each gateway moved about 75 streams at a kill, against 14 at full size, so the pacing of moves should matter more here. Nothing was changed.

| Median and p99 of the longest gap, ms | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 65e23bc | 168, 431 | 213, 411 | 203, 443 |
| 238bf2f for seed 1, and otherwise the final code | 167, 392 | 222, 369 | 168, 395 |

One stream failed in one of the old runs and in two of the new ones. The one that we read had met three of the kills, which is the limit of `max_failed_attempts`.
