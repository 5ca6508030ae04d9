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
