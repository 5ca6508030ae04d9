# The estimate of a route on real vLLM

## Problem
With history loads, later turns' median TTFT on vLLM [rose by a quarter](vllm-history-loads.md). The gateway sent 97% of them to a prefill
instance, also those of 100 new tokens. Their event times showed why. These are medians in ms, for turns of under 128 new tokens, in one run of 828041e:

| Part | Load and handoff | In place | The estimate had |
|---|---|---|---|
| Until the instances have the request | 135 | 50 | Nothing |
| The load, and the steps that start and end it | 66 | | The load |
| Prefill | 50 | 63 | Both |
| From its end to the first token | 69 | | A time proportional to the tokens |
| TTFT | 327 | 129 | |

A delivery takes one and a half decode steps, whatever its size. While a handoff had the whole prompt, a proportional estimate was close enough.
Once it omitted the history, the estimate for a short turn fell to a fraction of the real time.

## Changes
| Change | Rejected, and why |
|---|---|
| `RouteTimes` fits a line to each part in which no device computes: three kinds of intake, the load and the delivery. | Letting the agents publish them: each begins on one node and ends on another. Adding the intake to `Choice::wait`: admission would take it for a queue. |
| The allowance for a slow link keeps the proportional delivery time. | One estimator for both: a line that has seen only short handoffs would make the first long one seem late. |
| A busy prefill instance costs half a step even for a turn that goes first, and a load follows that step. | The published `urgent_wait`: it is 0 if the agent sends it before the step starts. |
| A rescued turn weighs the streams' delay by at most 0.75, with or without its history. | |
| While a request waits for its plan or load, a long prompt computes 96 tokens in a step on a CPU, and 384 on a GPU. vLLM takes commands only between steps, so the load had waited for two full ones: 220 ms each in the timelines. | An idle device until the load ends: a slow link would then stop all prefill. Short steps cost a quarter of the device's time while they last. |
| A gateway tells a source that a load has failed for its verdict, and the source's agent publishes that for 2 s. So at most about one load in 2 s fails for it, in the whole fleet. | Gateways that watch the decode pods: each renewal would grow with the decode instances. A memory in each gateway: with 32 of them, each would find out by itself. |

## Measurements
The speed of the machine varied by half from minute to minute, so alternating runs could not rank two builds. Later turns' median TTFT was
368, 322, 381 and 316 ms before, and 275, 429, 289 and 281 ms after the first change. So two gateways of different builds then served
twin conversations at once, on one fleet of three prefill and two decode instances. That shows the TTFT of a plan, but not its effect on other turns.

| Seed | Later turns of each | Before: median; mean TTFT | After | In place, before and after |
|---|---|---|---|---|
| 45 | 160 | 424; 515 | 365; 465 | 1%; 15% |
| 46 | 200 | 464; 553 | 425; 530 | 2%; 14% |
| 47 | 120 | 384; **455** | 369; **464** | 1%; 14% |

Both gateways had the short steps. I have no figure for those, for the half step or for the rescue's weight by themselves.
The twin of a gateway that plans no load had **423 ms against 459** (seed 48, 100 turns). So loading an answer still costs about one step more than it saves
here, for 15% fewer computed tokens: 0.99, 1.02, 1.01, 1.01 and 1.03 times those of one cache with the answers, against 1.18 in the earlier runs without loads.

On the fake model, half of `agents_pod_loss` had a session goodput of 98.8% of 506 before and 99.0% of 512 after, with median paired waits of 9 and 10 ms.
One other turn was refused after, and none before (seed 601, one run each, at the same time).

### Session goodput
`compare.py` now runs a seed's trials on one fleet, and pairs their turns. These have seed 41 and 3 turns/s. The best stock set-up is `stock_retries`.
None of the 7,000 turns of all runs here was wrong, refused or failed.

| Set-up | Fault | Affected turns within 1 s | Their paired wait: median; p99 | The others' p99 | In flight, within 500 ms added |
|---|---|---|---|---|---|
| 828041e | Paused | 98.8% of 86 | 10; 1,746 | 787 | 78% of 18 |
| The intake, the delivery, the weight and short steps | Paused | 100% of 74 | 104; 873 | 748 | 80% of 15 |
| All changes | Paused | 100% of 69 | -26; 480 | 598 | 83% of 12 |
| | 15% packet loss | 100% of 64 | 75; 758 | 397 | 68% of 47 |
| | Partitioned | 98.5% of 65 | 166; 1,518 | 745 | 58% of 12 |
| | Data packets dropped | 98.4% of 61 | 106; 1,753 | 1,355 | 35% of 20 |
| Stock | Paused | 30.8% of 104 | 2,258; 5,277 | 1,431 | 3% of 69 |
| | 15% packet loss | 98.5% of 66 | 22; 1,363 | 1,291 | 71% of 66 |
| Stock with bidirectional transfer, seed 42 | Paused | 0.9% of 115 | 5,838; 21,385 | 12,072 | 0% of 117 |

- A p99 of so few turns is their maximum, and the other turns show that noise alone reaches it. Against the stock set-up it is 0.09 and 0.17 for a pause, and 0.56 for packet loss.
- The stock run without faults had only 88% of its turns within 1 s of their prefill time, so its session goodput is void by the definition, and flatters it. kvhandoff's had at least 98.6%.
- NIXL's bidirectional transfer runs on the CPU, but vllm-router 0.2.0 has no option for it. Behind vLLM's example proxy, which takes the instances in turn and checks no health,
  it computed 1.06 times the tokens, and later turns' median TTFT was 493 ms. That set-up is not in `compare.py`.
- NIXL's wheel crashed at import beside a PyTorch from conda-forge, in the protobuf of its etcd client. These runs replaced that unused library with an empty one.

## Wrong guesses
- **I expected the estimate to restore the old TTFT.** It moves only turns of under about 128 new tokens, because the streams' delay triples the cost of the others.
- **I expected the rescue's weight to raise fault goodput.** These runs show no difference.

## What is left
- **Fault goodput misses 99% for every kind.** Detection takes 260 to 310 ms of the 500 at the median, and a second attempt 100 to 200 ms beyond an idle instance's prefill.
  A busy pod or a slow minute of the machine takes the rest. Often the decode instance has the request and its history 200 ms before the detection,
  and would need 100 to 300 ms. Starting there after two missed polls is the largest gain that I can see. It was not tried.
- Under packet loss, most misses are history loads into the lossy pod. They take 200 to 450 ms, and the turn then stays there.
- A decode instance takes its offer or its assignment one step after the arrival, because the gateway's answer just misses the start of that step.
- Overload in small caches was not measured again.
