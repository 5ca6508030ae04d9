# A gateway behind a congested link

## The problem

`scenarios/large_agents.json` ran on 105 machines and collapsed: 54% of 265,000 requests were refused, and 480 accepted
ones failed. The gateways' links were saturated, so their messages took 0.3 to 3 s. Pods and decode workers were
healthy. The gateways logged 117,000 `rescue silent`, 95,000 `worker_lost` and 88,000 failed probes.

A gateway judged each instance by a fixed timeout, and discounted only its own pauses. Each false verdict added load to
the link that had caused it:

1. A prefill was placed up to three times and rescued up to four times, each time with a body of 0.3 to 2 MB.
2. After 1.25 s the gateway replaced the control connection. That cancels the instance's prefills, and clears its part
   of the prefix index, which must then be fetched again.
3. API probes waited behind the bodies, so instances became unavailable.
4. With a round trip over 1.5 s the gateway's leases expired in transit, and all pods were `unknown`.
5. Without a pod, a decode worker that lacked the history computed the whole prompt.

The least that a slow link can cost is one copy of the body for each of the two instances, and the link's own delay.

## The design

**A silence counts only as far as later polls have answers.** Each poll carries its tick, and the agent returns it. If
a poll that was sent at time T to any instance has its answer, the link worked until T. The first 75 ms of a silence
always count, and beyond that it grows only with T. A gateway that has no recent answer polls three more instances of
each pool at each tick. One reachable instance is enough, so a lost rack, or the loss of most of the fleet, is detected
as fast as before.

**A delay that over a third of the hosts share is no evidence.** Connections differ under congestion, and the first rule
follows the fastest. So `CommonDelay` keeps the longest recent delay of each host, and a silence starts to count after
twice the excess of the delay at that quantile. Only answered polls are samples, so lost hosts cannot raise it. A second
`CommonDelay` does the same for the time that requests need to reach their engines. It extends the timeouts of the
intake and of API probes, for links on which polls are prompt and only bodies are late.

Late answers also follow a pause of some hosts, or a partition that has ended. So the allowance does not apply to a silence
once a poll that was sent 200 ms after the last late answer has a timely one. The samples stay, and the next late answer
restores the allowance. See [bugs/ended-faults-delay-the-next-detection.md](bugs/ended-faults-delay-the-next-detection.md).

**The trackers override both.** The silence of an instance that they report as overdue, excluded or unlisted counts in
full. So a real fault still costs only their timeout and the link's delay.

**A pod keeps its last verdict while the gateway's messages are late.** The gateway's lease was never needed for safety:
a load starts only under the lease of its decode instance.

The allowances end at 4 s for a poll and 10 s for a body. An older agent returns no tick, and its answer is then taken
to belong to the oldest open poll.

## Measurements

In the simulator, 60 conversations run on 16 prefill and 8 decode instances, and the gateway's link is disturbed for
20 s. Without a disturbance, 20 s serve 452 turns, and the gateway sends 115 to 130 kB for each. A long local prefill
computes for over 1.5 s. Each pair is before and after the change, from one seed.

| The gateway's link | Served | Refused or failed | kB for each served turn | Silent rescues | Long local prefills |
|---|---|---|---|---|---|
| Delay of 0.3 s | 347, 363 | 0, 0 | 217, 121 | 123, 0 | 0, 0 |
| Delay of 1 s | 163, 245 | 0, 0 | 476, 124 | 408, 0 | 15, 0 |
| Delay of 3 s | 47, 126 | 1,108, 0 | 63, 122 | 22, 0 | 0, 0 |
| Random delay up to 0.6 s | 320, 345 | 0, 0 | 258, 119 | 198, 0 | 4, 0 |
| Random delay of 0.3 to 3 s | 60, 150 | 35, 0 | 292, 134 | 52, 0 | 4, 0 |
| One FIFO queue at 120% of the needed rate | 268, 421 | 0, 0 | 240, 122 | 299, 0 | 1, 0 |
| The same at 80% | 163, 335 | 18, 0 | 267, 120 | 264, 0 | 12, 0 |
| The same at 40% | 95, 184 | 22, 0 | 241, 123 | 120, 0 | 2, 0 |
| Fair queues at 80% | 260, 353 | 0, 0 | 164, 119 | 0, 0 | 0, 0 |
| Fair queues at 40% | 81, 185 | 56, 0 | 894, 125 | 0, 0 | 0, 0 |

A link with 20% to spare was enough for the old rules: one burst started rescues that doubled the bytes, and those kept
the queue full. The second 10 s after a disturbance now serve at least 96% of the earlier rate in every row. A second
seed with the HTTP protocol gave the same picture. Its worst rows had 5 silent rescues under the delay of 0.3 to 3 s,
and 3 refusals and 11 rescues for stalls with fair queues at 40%.

On real processes, the gateway and `bench` ran in one network namespace behind a veth, and 32 ranks and 12 decode workers
in another, all on two CPUs of a busy machine. Agent sessions needed 25 MB/s. For 20 s, `tc tbf` allowed 80% of that,
with a queue of 3 s. Old and new ran alternately, and no output was wrong.

| Seed | Served | Refused | Silent and stalled rescues | Dispatches for each served turn | TTFT p50, s | TTFT p90, s |
|---|---|---|---|---|---|---|
| 2 | 186, 575 | 482, 394 | 250, 0 | 3.9, 1.4 | 7.8, 2.3 | 13.7, 5.3 |
| 3 | 281, 629 | 400, 309 | 400, 0 | 3.6, 1.3 | 6.3, 2.2 | 13.2, 3.8 |
| 4 | 227, 534 | 433, 369 | 242, 0 | 3.6, 1.4 | 4.1, 2.3 | 12.0, 4.6 |

No accepted request failed with either. Without the limit there are 1.1 dispatches for each served turn, and the cold
start still had 12 to 20% of the turns refused in the 10 s before it. The new code refused 8 or 9% in the first 10 s after
the limit, and at most 2 turns in the next. It still starts 18 to 39 hedges for late bodies, which the recovery budget
bounds.

`simulate_rescue 8 1 12 --fault-interval-ms 4000` gives identical rows before and after for a paused pod, a silent
kill, a partition, packet loss, repeated pauses and an MTU black hole. So do 6 pauses of a quarter of the hosts. A new
gateway with the previous release's agents, and the reverse, each served 96 of 96 turns through pauses of both roles.

## Why the full-size run did not recover

The links were usable again from 760 s, and 87% of the turns were still refused. That was real work. A conversation
whose turn is refused goes on growing, and a new one stays cold. Counting only the tokens beyond each conversation's
last served prompt, the turns from 760 to 840 s needed 1,430 to 1,750 devices, against 400 at the start, and the fleet
had 1,024 for prefill. The true demand was higher, because the scenario replaced every instance from 690 to 830 s, and
70% of those turns continued a conversation that had not been served for a minute. See also
[cache-collapse.md](cache-collapse.md).

Hardly any `backlogged` hedge started from 760 s until the arrivals ended at 840 s, and then 314 of the sampled requests
got one, a median of 44 s after their fallback. The record does not show the recovery budget, so the cause is an
inference. Hedges for silences and stalls ran at 3.7 a second in each gateway, which is about the rate at which an
overdraft is repaid. Only a hung request may overdraw, so none was left for a local prefill that made progress. A hedge
found `no_pod` again because it chooses its pod when its decode instance reports, and the pods were silent then.

## Options that were not built

- **The median round trip of all polls, open ones included.** It is one rule instead of two, but the loss of half of the
  fleet would look like congestion.
- **Matching answers to polls without the tick.** Polls repeat every 50 ms, so behind a constant delay answers also
  arrive every 50 ms, and each seems to answer the latest poll.
- **A budget for silent rescues.** It would also hold back the rescues of a real mass loss, and would leave the
  reconnections and the lost leases.
- **The socket's count of unacknowledged bytes** would show directly that a body has not left. It is equally high for a
  paused server or an MTU black hole, so it would need the comparison with other hosts too.

## Costs and limits

- A gateway that is cut off from everything reports lost workers, and replaces its connections, 4 s later than before.
  After a shorter partition its requests survive, but wait for TCP's next retransmission.
- A silence that only this gateway can see is detected later by the allowance until no answer has been late for 200 ms.
  A hung API server is detected later for up to 2 s after late polls, and 6 s after late bodies.
- The delay is not removed. A turn needs two round trips between the gateway and its instances before its first token.
- A link at 80% of the needed rate costs more than 20% of the turns: 33 to 41% were refused on real processes.
- Slowness of under a third of the hosts is still their fault, and a pool on one host has only the first rule.
