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

RESULTS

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
