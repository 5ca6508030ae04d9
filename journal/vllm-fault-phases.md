# Ten fault kinds on real vLLM, and the phases of their delay

## Problem
Session goodput on vLLM had [figures for four kinds](route-estimate.md), and fault goodput was 35 to 81%. Nobody had split the added TTFT into its phases.

## Method
    compare.py --instances 3 2 --rates 3 --seconds 100 --seeds SEED --setups SETUP --faults none KIND...

Each kind had one trial with 12 or 13 faults. A kill had 3, because the instance must start again. Six vCPUs of a busy guest ran it: one for each
model, and **one** for five API servers, five engine cores, two gateways and three trackers. That CPU and those of the decode instances were never idle.
The median token gap varied between 16 and 66 ms from minute to minute, although the hypervisor withheld under 0.2% of the CPU time.

## The largest part that was ours
In the first trial of pauses, detection took 279 ms of a median of 303 ms added. Nine of the 19 rescued requests, and four of the five misses, had no
progress on the pod: it had not taken them in. A second attempt in that state already left after two unanswered polls. Now a first one does.

| Variant | Result |
|---|---|
| A second attempt, without evidence against the pod | A pod that pauses repeatedly kept 78% of its share, instead of at most 10%. Its late deliveries had been the evidence. |
| A second attempt that counts as an error | In a burst of 560 requests on busy CPUs, 104 left by this rule; those that we read did so before any fault. They bypassed the rescue budget. |
| **A new dispatch before the admission, which counts as late** | It costs an upload, and no fallback. The decode instance takes the turn only if it has the history. |

To measure it by itself, two gateways that differed only in this change served one fleet at once, through 38 pauses with seed 7103. None of the 912 turns was wrong or failed.

| | In flight | Until it leaves: median; p90 | Added TTFT: median; p90 | Within 500 ms |
|---|---|---|---|---|
| Before | 28 | 275; 323 | 355; 942 | 79% |
| After | 24 | 143; 297 | 329; 966 | **71%** |

**So detection is 130 ms sooner, but no gain in fault goodput is shown.** The samples are small. Of the seven misses after the change, four were rescued as before,
two were sent at the end of a pause and left after over 300 ms, and one left after 138 ms for a busy pod.

On the fake model, `simulate_rescue 16 1 18 0 2 7 9 --fault-interval-ms 3200 --seed 31` gave an added p99 of 314 ms instead of 344 for pauses, 375 instead of 453 for packet
loss, and 322 instead of 345 for repeated pauses. Other fallbacks were 9, 2 and 0 instead of 4, 21 and 0, and none without faults.

## Results
Seed 7102 has the change. Seed 7101 has the old gateway in the rows with an asterisk, and one of the variants in the others. The machine was busier during seed 7101,
so the two do not compare the builds. None of their 8,282 turns was wrong, refused or failed, and no healthy instance was excluded.

| Fault | 7102: in flight; within 500 ms | Affected; session goodput | Paired wait: median; p99 | 7101: fault goodput; session goodput |
|---|---|---|---|---|
| Killed | 3; 33% | 27; 100% | 12; 476 | 0%; 92.3%* |
| Paused | 18; 89% | 82; 98.8% | 121; 1,391 | 75%; 97.1%* |
| Engine core paused | 14; 93% | 76; 97.4% | 49; 1,117 | 57%; 93.0% |
| Partitioned | 17; 53% | 75; 88.0% | 365; 8,261 | 50%; 91.8% |
| Data packets dropped | 24; 50% | 82; 97.6% | 167; 1,796 | 28%; 89.3%* |
| 15% packet loss | 56; 52% | 78; 97.4% | 242; 1,333 | 54%; 97.5%* |
| Link at 10 Mbit/s | 64; 55% | 88; 94.3% | 213; 4,725 | 41%; 81.4% |
| Repeated pauses | 55; 67% | 92; 100% | 103; 822 | 61%; 89.3% |
| Model's process paused | 19; 68% | 77; 97.4% | 142; 4,798 | 53%; 96.0% |
| Model 5 times too slow | 61; 31% | 95; 92.6% | 288; 1,736 | 21%; 83.3%* |
| All kinds | 331; 56% | 772; 96.1% | 172; 1,693 | 46% of 382; 90.7% of 850 |
| The other turns | | 2,158; 98.3% | 58; 1,211 | 95.3% of 2,301 |

Without faults, the fleet computed 1.00 and 1.01 times the tokens of one cache with the answers.

The best stock set-up, `stock_retries`, ran four kinds with seed 7102, after kvhandoff and not in turns with it. None of its 1,894 turns was wrong or failed.
Without faults it computed 1.30 times the tokens, and only 92.5% of its turns were within 1 s of their prefill time. So its session goodput is void by the definition;
kvhandoff had 100% and 96%. A p99 of fewer than 100 turns is their maximum.

| Fault | In flight; within 500 ms | Affected; session goodput | Paired wait: median; p99 | kvhandoff's p99 over that |
|---|---|---|---|---|
| Killed | 16; 0% | 24; 25% | 1,581; 3,901 | 0.12 |
| Paused | 121; 2% | 137; 7% | 3,298; 12,847 | 0.11 |
| 15% packet loss | 90; 40% | 90; 77% | 247; 5,031 | 0.26 |
| Model 5 times too slow | 143; 5% | 142; 8% | 3,699; 11,387 | 0.15 |
| These four | 370; 12% | 393; 24% | 2,811; 11,387 | 0.12: 1,391 ms, of 282 turns |

## The phases
These are the median and the 90th percentile in ms, for the requests of seed 7102 that left their pod. *Silent* pools kills, pauses, paused cores and partitions.

| Phase | Silent: 48 requests | The six other kinds: 186 | Cause |
|---|---|---|---|
| Until the request leaves | 137; 267 | 367; 800 | Our timeouts and evidence |
| Remote: until the new pod has it and its plan | 134; 341 | 107; 309 | Tokenization on the shared CPU, and the pod's running step |
| From there to its prefill, with a history load | 87; 315 | 90; 231 | The steps of both instances |
| Prefill, beyond the allowance | -63; 50 | -64; 57 | The allowance includes an idle instance's intake |
| The rest of the transfer | 2; 10 | 2; 8 | Ours |
| To the decode instance's first token | 80; 133 | 57; 118 | About two decode steps |
| Local instead: prefill, beyond the allowance | 36; 164 | 63; 224 | Steps of 128 tokens beside the streams |
| To the client | 16; 62 | 16; 51 | The API server on the shared CPU |

## Why the targets are missed
- **Without any fault, only 92.5% and 84.7% of the turns are within the 500 ms,** and 68% and 58% within 250 ms. So no detector reaches 99% on these CPUs.
  On the shared CPU, threads waited 1.5 to 6 times as long as they ran.
- **The paired wait of unaffected turns has a p99 of 1.2 and 2.9 s.** A tenth of the stock set-up's, 1.1 s, is below that noise.
- **A slow pod is hardly ever degraded within a fault of 5 s:** in 1 of the 49 faults of the four slow kinds. The detector needs about four failures, and a pod gets
  one request a second. So 143 of those kinds' 236 requests were sent over 1 s into the fault, and each had to find it out again. This is the largest part that is still ours.
- **A long prefill is lost whole.** The worst paired wait, 8.3 s, was a prompt of 7,889 tokens whose pod was cut off before its last part.

## Wrong guesses
- **We expected a killed instance to reset its connections at once.** Its ports closed 161 to 235 ms after `SIGKILL` in four kills, presumably because Linux frees
  a process's memory before it closes its files. On the shared CPU, both kills that hit a request with the old gateway were noticed as silence, after 295 ms.
- **We blamed the load for the 8% that loading an answer adds.** From the plan to the prefill it takes 41 to 47 ms at the median, and saves 60 to 65 ms. The rest is
  presumably the wait for the decode instance's arrival, which the plan needs. It is not fixed, and has an expected-failure test.

## Two other checks
- [A history copy](history-copies.md) works on real vLLM. After the loss of both first holders, the next turn computed only its suffix, and its log probabilities were right.
- `estimated_prefill_seconds` was 1,000 units of work, without the steps and the attention of 1,000 tokens. That is a factor of 1.27 for SmolLM2-135M, and of over 2 for a hidden
  size of 64. It now gives 1.63 s for a measured 1.59 s, after a prompt of 7,000 tokens. We did not reproduce the reported factor of 2 to 2.8 on an engine.
