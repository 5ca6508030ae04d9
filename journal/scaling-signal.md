# One scaling signal for each role

## Problem

On a real vLLM fleet with prefill overloaded, idle decode instances showed 21 waiting requests, and the runbook said to add decode
workers. A gateway sends each request to both instances at once. So the request holds a sequence, KV memory and a reservation on its
decode instance for as long as it stands in a prefill queue, and every decode-side signal rises with a shortage of prefill: vLLM's
waiting requests, its cache usage, and the agent's `refuse` events. Queues are bounded by admission too, so no queue length says how
large the shortage is.

## Options

| Signal | Why not |
|---|---|
| Queue length or TTFT against a target | It saturates at the admission limit, and is near zero as soon as capacity suffices. It says neither how many to add nor when to remove one |
| Refusals by cause | They are zero at the right size and at any larger one, so following them adds, removes and adds again |
| Each gateway's own demand, summed by the autoscaler | The headroom, the reserve and the hysteresis would move into every user's query, and a missed scrape would scale down |
| The fleet's use, times this gateway's own ratio of offered to admitted requests | A gateway with three requests and two refusals would triple the fleet through `max()` |
| Moving averages inside the agents | A drained instance takes its share of the window with it, so each removal lowers the signal and causes the next |
| **Cumulative counters in the agents, and a window in each gateway** | Chosen |

These were rejected by argument, not built. Each gateway adds its refusals to one decode agent's counter, so all gateways read the same
totals without a connection between them. A sample costs one pass over the instances each second, and no message unless there were refusals.

- **A refused request counts as an average admitted one,** on both roles. Its length may be unknown, because heavy overload is refused before parsing.
  OpenAI's and Anthropic's clients retry twice: at twice the capacity that gives 4.8 times the admitted requests, by calculation. Their retries
  have a header and do not count, which leaves 2.6. The factor is at most 3 for other clients.
- **A handoff counts on the decode side for twice its prefill time, and no longer.** Leaving it out would hide a decode shortage with long prompts and short answers.
- **The reserve is the largest host, but at most the serving count.** Without the bound, a fleet on one host asks for one more instance after each that is added.
- **An older agent or an outage must not lower the signal.** With the first it is absent, and during the second it keeps its value.

## A wrong guess

A decode instance's refusal first counted as `prefill_queue` only if more than half of its requests stood in prefill queues. In the simulator,
with 4 streams on each instance and prefill at twice its capacity, some refusals still named `decode_streams`. The threshold is now a quarter:
the other requests then use at most 75%, at which the signal asks for no decode instance either.

## Load steps

`tests/benchmarks/measure_scaling.py CASE --seed N --durations-s 45 240 120`, with seeds 2 to 4: real processes on timed devices, two gateways,
Poisson arrivals at 8, 24 and 8 requests a second, and log-normal lengths. The script follows the maximum over the gateways every 5 s, and an instance
starts 10 s after the signal asks for it. The nine runs shared 3 cores. No request failed or was wrong, and no client retried.

| Short resource | Instances before, at the peak and after | Refused in the step's first 45 s | Refused later | Changes of direction | The same without hysteresis |
|---|---|---|---|---|---|
| Prefill | 4, 10 to 11, 4 to 5 | 9 to 17% | 0 of 16,929 | 1, 1, 1 | 9, 7, 5 |
| Decode sequences | 4, 9 to 10, 4 to 5 | 11 to 18% | 0 of 16,929 | 1, 1, 1 | 3, 3, 5 |
| Decode KV cache | 3 to 4, 8, 4 | 7 to 9% | 9 of 16,929 | 1, 1, 1 | 7, 3, 7 |

One change of direction is that of the load itself. The last column applies `ceil(demand / 0.8)` to the same runs' recorded demand, without following it.
The other role stayed at 2 instances in every run, and every refusal named the short resource.

An earlier run of each case, with answers of 200 tokens in the decode cases, also changed direction once after the step. With caches of 8,000 tokens it reached 20 instances
only after 95 s, and 8 of the 1,796 requests of the step's last 75 s were still refused. The likely cause is that a long request does not fit in
the free fifth of so small a cache. The signal has no term for that.
