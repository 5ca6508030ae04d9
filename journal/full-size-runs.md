# The large targets on a hundred machines

## Questions
One machine cannot hold either large scenario, and the [earlier runs](large-scenarios.md) had saturated machines. Each question was written before its cluster started.

1. Do `large_agents.json` and `large_chat.json` meet their targets when no machine is short of CPU time, now that recovery has a budget?
2. Where does the time go at that size, and how much of it is ours, the fake engines' and the test network's?
3. How many packets can one machine's tunnel carry? That decides the number of gateways, and whether load generators can have machines of their own.
4. After the first runs: does the agents fleet hold when the gateways' tunnels are not saturated, and what breaks next?
5. On the final code: both targets again, and where does the chat fleet begin to refuse, and what does it deliver at twice that load?

## Method
`tests/benchmarks/multi_machine/run_machine.py` starts each machine's nodes and load generator, applies the scenario's faults at their times, and samples CPU time and packets.
`merge_records.py` joins the load generators' records and checks them with all events, and `summarize_run.py` prints each period.
[full-size-runs/](full-size-runs) has both outputs of every run. The records had 1 to 4 GB and could not be kept. We read their slow, refused and failed requests from an extract.

Pods, workers, traffic and faults are the scenarios'. These things differ:

- There are three groups of trackers, and a restart hits one member of each.
- There are 24 or 32 gateways instead of 8 and 16, because of the network.
- Except in run A1, each load generator has two CPUs of a gateway's machine, and sends only to that gateway. **So no conversation changes its gateway.**
- Each load generator has a seed of its own. Fault times and clients' times rely on wall clocks that agree within tens of milliseconds.

The machines are virtual, their speeds differ by up to 2 times, and the hypervisor withheld CPU time in every run. **No run had machines without stolen time,** and each row is one run.
The checker aligned the clocks only within 200 to 400 ms, so it could not see a smaller excess over a bound, and the phases of a TTFT that cross machines are rough.

**The network** is a tunnel with one thread on each machine. Between two machines it carried 139,000 packets a second with two thirds of a core. With a hundred peers it took a whole core
at about 55,000 packets and 70 MB a second. We had sized run A1 by the first figure, which was a wrong guess.

## Results
The targets are under 0.1% refused; for agents no failure, violation or false verdict and 99% of the turns within 1 s of their new tokens' prefill; and for chat 100,000 streams with a gap p99 of 100 ms.
No output was wrong. A1 to A2 changed both the code and the layout, so **we cannot say how much of that gain is the code's.** C1 and C2 had the same layout, except for 32 decode machines instead of 40.

| Run | Commit | Machines; vCPUs | Requests | Refused | Failed | Violations | False verdicts | Within 1 s | Streams | Gap p99, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| A1 | 238bf2f | 105; 427 | 264,955 | **54%** | **480** | **234** | **1,171** | **2.1%** | **21,681** | 176 |
| A2 | 8fa48ee2 | 85; 326 | 290,129 | 0.013% | 0 | 0 | **89** | 99.5% | 30,565 | 60 |
| A3 | 3cace02d | 85; 326 | 289,464 | 0.014% | 0 | 0 | **425** | 99.5% | 30,563 | 68 |
| C1 | 238bf2f | 97; 403 | 1,020,315 | **2.6%** | 0 | 0 | **865** | 76 to 100% by period | 101,667 | **105** |
| C2 | 3cace02d | 89; 379 | 1,019,750 | **0.13%** | 0 | 0 | **2,447** | 99.0 to 99.9% | 101,642 | 81 |

Within 500 ms of added TTFT, C2 had 4 of 4 requests in the kills, 35 of 35 in the pauses and **250 of 268** in the partition. A3 had **37 of 39** in the pauses. Its kills met no request, for a reason that we did not look for.

**False verdicts** count a degradation once for each of the 32 gateways. C2 had 415 `dead`, 656 `quarantined` and 43 degradations. Of the 2,447, 90% came within seconds of a sample in which the pod's machine
lost 0.75 cores or more, which 9% of all samples did, and two machines had 85%. One of them lost 1.8 of its 4 cores on average. A3 had 9 quarantines and 13 degradations between 759 and 810 s,
**without such a sample, and we do not know their cause.** The quarantines that we read were failed data probes of the last pods to be replaced.

**C2's refusals:** 1,253 of the 1,311 were `gateway_hold` on one gateway. 1,156 of them came within 30 s, while the hypervisor withheld 2.5 to 4 of its machine's 6 cores.
That may be [the pacing](bugs/stolen-time-starts-the-pacing.md) or the overdue limit, which the events do not tell apart.

## Where the time goes
A turn's limit is the prefill of its new tokens on an idle device. The slowest 1% are those furthest above that.

| TTFT, ms | A3: median | Slowest 1% | C2: median | Slowest 1% |
|---|---|---|---|---|
| Upload, and the gateway's queue | 4 | 38 | 5 | 476 |
| Failed attempts | 0 | 720 | 0 | 102 |
| Waiting for a history load | 0 | 68 | 0 | 10 |
| Waiting for a device | 24 | 418 | 45 | 158 |
| Prefill | 225 | 4,435 | 33 | 140 |
| The transfer's tail, and delivery | 12 | 21 | 19 | 296 |
| **Total; limit** | **345; 184** | **5,700; 4,026** | **142**; 186 without the shared prefixes | **1,183; 237** |

C2's columns cover only the turns for which the report has phases, and its median TTFT over all turns was 76 ms. Over the limit, the turns of A3's roll waited 139 ms at the median, 380 ms at 90%, 775 ms at 99% and 74 s at most.
Prefill devices were 46% busy and decode devices 44%; in C2, 13% and 40%. No machine waited for its disk.

| Cores of one machine in the roll | A3: nodes | Load generator | Tunnel and interrupts | Withheld | Idle | C2: nodes | Load generator | Tunnel and interrupts | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| A gateway | 0.8 | 0.3 | 1.1 | 0.2 | 2.6 | 1.6 | 0.9 | 1.4 | 0.2 | 1.9 |
| 14 or 25 decode workers | 0.4 | | 1.0 | 0.1 | 1.5 | 0.6 | | 1.2 | 0.2 | 1.0 |
| 64 or 128 ranks | 0.7 | | 1.2 | 0.1 | 2.0 | 0.8 | | 1.0 | 0.3 | 1.9 |
| A tracker | 0.15 | | 0.6 | 0.1 | 1.2 | 0.3 | | 1.0 | 0.2 | 1.4 |

So the test network took more CPU time than all nodes together. Before the roll, an agent's turn cost 20 ms in the gateways with its 600 tokens, 9 ms in the decode workers and 8 ms in the ranks.
About 30% of the last two is [the fake engine's](engine-turn-cost.md).

**Why the last were last.** 811 of A3's 209,657 turns were over 1 s late. Half were first turns, whose prefill runs for seconds: 220 were merely slower than on an idle device, and 190 were rescued for their deadline.
73 turns lost their prefill when a drained pod was killed 10 s later, and 85 later turns waited for a device. Only 7 computed a history again without a rescue.

## The limit
The chat fleet of C2 then ran without faults at rising rates, for 50 s each. The figures are those of each step's last 20 s, and no accepted request failed.

| Offered turns/s | 3,000 | 4,000 | 5,000 | 7,000 | 10,000 | 3,000 again |
|---|---|---|---|---|---|---|
| Served | 3,005 | 3,985 | 4,974 | 6,936 | 8,786 | 2,999 |
| Refused | 0 | 0 | 0 | 0.6% | 12% | 0 |
| Within 1 s | 100% | 100% | 100% | 98.8% | 68% | 100% |
| Streams | 100,000 | 134,000 | 168,000 | 231,000 | 287,000 | 130,000 at first |
| Gap p99, ms | 73 | 98 | 137 | 237 | 317 | 80 |

The gateways' machines were the bottleneck. Their gaps pass 100 ms at about 4,000 turns/s, and refusals begin at about 7,000, so **the run reached only 1.4 times the load at which it refuses.**
Served turns kept rising, because late tokens share writes. But at twice the first figure most turns miss the 100 ms, so **useful throughput does not stay at 90% of its peak.**
Defending that gap [refused a quarter of the turns](throughput-limit.md#the-final-thresholds) of a fleet that could serve them all, and we chose to serve them. Only this run's outputs were checked, and not its events.

## What stands in the way
- **False verdicts:** a machine that stops for 350 ms cannot be told from a failed one, and these machines do that. A3's remain unexplained.
- **Load generators on other machines** need a network that carries about 2.2 million packets a second to the gateways, or three times as many gateways, whose polls then grow as much.
- **A failed handover.** In A2 and in A3, one stream's handovers failed. It lost its history with its worker, and paused for 10 and for 21 s.

## Run A1: load generators on their own machines
A token to a client costs two packets, with its acknowledgement. That added 25,000 packets a second and all uploads to each of 24 gateways, and saturated their tunnels within 10 s of the
traffic's start, before any fault. The hypervisor also withheld a fifth of those machines' time, and up to three fifths. Requests then took 2.4 s at the median to reach a gateway.

The collapse was ours. The gateways took their own delay for their peers' silence, and rescued 117,000 prefills for it, each time with the whole body. Those ended as long local prefills, so decode devices
were 97% busy and prefill devices 35%. [A gateway now doubts its own link](congested-gateways.md). We did not repeat A1, so **that fix has not run at full size.**

| Rule | Count | What the records show |
|---|---|---|
| `queued_past_deadline` | 157 | Of 168 late errors, 167 were late by no more than their upload had been, plus 500 ms. The gateway counts from the first byte, and the client from when the turn was due. |
| `lost_response` | 68 | 26 streams were open when we stopped the fleet. 37 had moved, and waited for a local prefill until their client gave up. 5 had their tokens delayed on the way. |
| `stall_too_long` | 3 | 2.2 to 2.3 s. In the one that we followed, the consumer had not run for 911 ms. |
| `missing_fallback`, `stall_before_load` | 2, 1 | In the two that we followed, the gateway's messages took 0.6 s and over 2 s. |
| `missing_event` | 2 | A keep-alive comment had sent the status 200 before any worker had the request. We followed one. |
| `ended_past_deadline` | 1 | 536 ms late. Not followed. |

## What the other runs showed
- **C1:** all refusals were `gateway_hold`, with prefill devices 39% busy. Stolen time and full tunnels made first tokens late, which [admission took for overload](throughput-limit.md#jitter).
  A gateway had 81,000 packets a second, [mostly from one connection to each worker for each thread](periodic-traffic.md). [A tracker kept its own link congested](bugs/large-probes-congest-a-tracker.md).
- **C1** also showed two bugs of the tools: [a slow check](bugs/slow-check-of-large-records.md), and [moved streams in the fault goodput](bugs/moved-streams-raise-fault-goodput.md).
- **A2:** one stream of 209,535 paused for over 2 s. Its handover failed, because the source of its history was silent for 300 ms, and nothing tried again. When its worker exited 30 s later,
  no instance had the history, and the stream waited 9.7 s for its prefill.
