# A chat benchmark for vLLM on CPUs

## Problem

The old comparison sent unique prompts of 400 tokens, so it could not show that placement ignored prefix
caches. Its baseline had no retries, and a trial affected one or two requests. The new one has to run
conversations of up to 8,000 tokens on six instances, check every answer, and affect 100 requests for
each fault kind, on machines with 8 vCPUs.

## The model

All figures are for one core.

| Model | Prefill of 4,000 tokens | Decode step | Result |
|---|---|---|---|
| SmolLM2-135M, bfloat16 | 6.7-7.4 s | 41-47 ms for 8 streams | Log probabilities are not comparable. |
| The same, float32 | 9.1-9.5 s | 55-64 ms | Too slow for 100 affected requests for each kind. |
| 4 layers, float32 | 1.4-2.3 s | 43-76 ms at a rate of 5 | The decode instances' memory bandwidth limits every set-up. |
| 4 layers, 9 query heads on one KV head | | 67-119 ms at a rate of 6 | A wrong guess: beyond 8 query heads, the CPU kernel reads the KV head once for each. |
| 4 layers, 8 query heads on one KV head | about 1.2 s | 24-64 ms at a rate of 6 | Chosen. |

The workload and the limits were fixed before the first run. Only the model changed.

A truncated model repeats one token by a wide margin, so its output layer is random instead. That also
makes the check cheap. One forward pass of Transformers over a whole conversation gives the reference
for all its answers, where a reference request for each turn would cost more than the trial. In 20
prompts of 3,000 tokens, 32 tokens were replaced before generation. The check of the text alone found
all 20, and log probabilities differed by at least 0.1. Right answers differ by under 0.0002.

## Fairness to the baselines

- NIXL's progress thread spins. Six of them shared two cores with the API servers. At idle priority a
  transfer took 1.2 to 2.3 decode steps. With a poll timeout it takes one step, the least that vLLM can
  observe. `nixl_extension.py` sets that timeout.
- vLLM's engine cores spin too. Setting `busy_loop_s` to 0 freed half of the shared CPUs, but streams
  then stalled for 5 s in both set-ups. It stays as it is.
- A proxy that retries after 2 s caused storms without any fault: up to 1.75 times the tokens, and a
  median TTFT of 13 s in one run. So the baseline for load has no retries, and the one for faults has.
- NIXL never transfers again from an instance whose packets were dropped. With repeated faults, added TTFT
  grew to a median of 9.3 s. The trial now restarts that instance.
- Single runs chose `least_load` with hard session affinity as the best router policy. Soft affinity computed 1.40
  to 1.54 times the tokens of one cache, and `sticky_least_loaded` was no better than hard affinity.
  `kv_aware` asks the API servers to render each prompt, which costs more on two shared cores than it would on a server.

## Mistakes in measuring

- Faults first began when `/load` showed a request, and 8 faults affected as few as 5 requests. They now begin
  within 100 ms of a request's arrival on the link.
- A token from the prefill instance hid faults of the data path: the client had it before the load
  failed. Goodput and added TTFT therefore use the second token, less one usual gap.
- The same machine ran the same trial with median steps of 43 ms and, minutes later, 97 ms. Set-ups
  take turns on each machine, and all runs are pooled.

## Runs on slower engines

These runs of 6436239 were meant to renew the published figures, but are not comparable with them. They used two
sets of 8 vCPUs of one busy 32-vCPU guest, and a new build of the same vLLM release. An idle instance needed 2.5 to
4.1 s for 4,000 tokens instead of 1.2 s. The host took up to 24% of the CPU time, but prefill was as slow when it took
under 10%. We did not separate the machine from the build. The median token gap came near the limit of 100 ms, so
nearly no turn was good. Pairs are p50 and p99, in ms.

| Set-up | Rate | Seed | Idle prefill of 4,000 tokens | Good turns/s | Later turns' TTFT | Median gap |
|---|---|---|---|---|---|---|
| Default | 3 | 11 | 2,831 | 0.27 | 2,514; 8,284 | 45 |
| Best | 3 | 11 | 2,778 | 1.32 | 746; 3,118 | 43 |
| kvhandoff | 3 | 11 | 2,773 | 0.28 | 613; 2,215 | 57 |
| Default | 5 | 11 | 2,523 | 0.00 | 3,576; 11,514 | 70 |
| | 5 | 12 | 3,714 | 0.05 | 5,306; 13,552 | 55 |
| | 5 | 13 | 3,499 | 0.00 | 7,926; 3 timeouts | 63 |
| Best | 5 | 11 | 3,023 | 0.00 | 1,186; 8,405 | 85 |
| | 5 | 12 | 3,012 | 0.00 | 1,162; 10,204 | 74 |
| | 5 | 13 | 3,570 | 0.00 | 1,480; 7,024 | 87 |
| kvhandoff | 5 | 11 | 2,502 | 3.17 | 438; 2,319 | 54 |
| | 5 | 12 | 2,961 | 0.00 | 679; 4,001 | 101 |
| | 5 | 13 | 3,076 | 0.00 | 823; 7,450 | 109 |

Pooled at a rate of 5, the later turns' median TTFT was 5,412, 1,236 and 602 ms. kvhandoff had longer token gaps
than the best set-up in three of four comparisons, and fewer good turns at a rate of 3. We did not find out why.

Each fault kind had one run of kvhandoff, for 190 s with seed 1 at a rate of 5. The other five kinds did not run.

| Fault | Affected | Timeouts; refusals in the run | Within 500 ms; 1 s | Added TTFT p50 | Fallback delay | Whole prompt: within 500 ms | Median gap |
|---|---|---|---|---|---|---|---|
| `packet_loss` | 186 | 2; 0 | 23%; 48% | 1,104 | 780; 17,033 | 70% | 170 |
| `slow_link` | 195 | 9; 4 | 14%; 26% | 1,955 | 948; 3,710 | 53% | 188 |
| `repeated_pause` | 178 | 1; 0 | 15%; 44% | 1,119 | 424; 2,726 | 69% | 142 |
| `slow_compute` | 178 | 0; 0 | 12%; 39% | 1,273 | 488; 2,530 | 75% | 133 |
| `drop_data` | 67 | 1; 0 | 27%; 54% | 894 | 296; 2,774 | 84% | 151 |

None of all 7,518 turns was wrong, no engine crashed, and no healthy instance was excluded. 13 of kvhandoff's 5,233
turns reached the client's timeout of 20 s without data. We read the events of six:

- One prompt of 7,885 tokens needed 17.7 s of prefill, without a fallback.
- Two of 7,900 tokens got a `slow` fallback in the warm-up, before any fault, after 5.6 and 6.9 s of prefill. That
  work was lost.
- Under packet loss, one of 7,850 tokens was 14.7 s into its prefill at its fallback, and another turn waited behind it.
- One stream moved to the other decode instance after two tokens, for a reason that we did not find. Three
  successive faults then hit the three prefill instances that it tried.
