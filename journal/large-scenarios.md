# The large targets

Its runs on several machines are **superseded** by [full-size-runs.md](full-size-runs.md).

## Problem
Two targets exceed the original 64 pods: 256 pods with 100,000 chat streams at 3,000 turns/s, and 128 pods with 30,000 streams of long sessions.
`large_chat.json` and `large_agents.json` state them, and neither fits on one machine. 30,000 streams took about 20 of 32 cores, and 3,000 turns/s on 2,848
engine processes about 24, so each has a `_turns` variant with the whole fleet and turn rate, and short answers.
All runs below have timed devices and at most 16 bytes for each token. Only those of 01c01e3 have the gateway's relay threads. `bench` checked every output.
`scripts/summarize-scale-run.sh` prints their figures.

## 30,000 streams lose decode workers
`decode_faults.json`, one run of each commit with seed 601. Four workers each are killed, paused and drained.

| | b7ad455 | With [the cheaper tick](update-batches.md) |
|---|---|---|
| Correct, of 32,699; open at once | all; 32,659 | all; 32,660 |
| Interrupted streams; their longest gap at p50, p99 and most, ms | 1,950; 144, 562, 612 | 1,942; 123, 583, 749 |
| Inter-token p99 of all streams, ms | 106 | 78 |
| CPU-seconds that the hypervisor withheld | 29 | 4 |

The bound of 1 s plus the uncached prefill holds even without the second term.

## Agents
`large_agents_turns.json` passed its one run (01c01e3, seed 604), at 984 turns/s with 95.7% of the tokens cached and at most 1,073 streams.
All 37,410 requests were correct, without a refusal, false verdict or violation. It computed 1.04 tokens for each new one.
Fault goodput was 12 of 13 for kills, 6 of 7 for pauses and 19 of 20 for drains, without a baseline. The nodes took 13.5 cores on average, with the preload.

## What broke first with 256 pods
1. **The start took 13 to 42 s.** Until it was ready, each node copied its view of the fleet 40 times a second. With an interval that follows the fleet's size, it took 8 s (one run).
2. **A second run could not start.** The first had left every ephemeral port in TIME_WAIT, and the launcher reserves 11,400 ports. It now takes ports below that range if it must.
3. **A fast rolling replacement overloads the machine.** With 5 pods and 16 decode workers a second, both versions collapsed as below. Every engine process
   parses every change of every pod from three trackers, so on one machine a change costs the fleet's size. We infer that cause from the timing, without a profile.
   **That is not the whole cause.** The shipped scenario replaces one pod a second, and its one run (01c01e3, seed 604, 24 CPU-seconds withheld) collapsed too,
   with false verdicts from 14 s, before the roll. It had 10,608 refusals of 113,905, 61,573 fallbacks, 1,192 false verdicts and 19 violations of the recovery check,
   and no failed request or wrong output. The fleet did not recover while the traffic lasted.

| `large_chat_turns.json` with the fast roll, seed 602, one run each | 47371c4 | With update batches |
|---|---|---|
| Refused before the roll, with 10 pods killed and 10 paused | 0 | 0 |
| Fault goodput for kills; for pauses, where refusals count as misses | 100% of 25; 27% of 71 | 100% of 24; 97% of 39 |
| Refused during the roll, of 107,964 | 18,905 | 14,815 |
| Accepted requests that failed; wrong outputs | 0; 0 | 0; 0 |
| False verdicts | 812 | 1,049 |
| Replaced pods that were still `unknown` at the end, of 32 | 25 | 28 |
| Cores of ranks, decode workers, gateways, trackers | 9.0, 7.4, 4.6, 1.8 | 10.1, 7.8, 4.1, 1.7 |

The last pods violate the recovery check, for the reason that the next section gives. The same scenario on 16 pods had no refusal, false verdict or violation.
Memory is no limit: an engine process has 20 MiB, with its shared pages, and a gateway under 90.

## The collapse
The trigger is a tracker without enough CPU time. It needs 0.55 to 0.8 cores here, and among 2,848 engine processes it waited for a CPU during
all the rest of its time. That the fleet then never recovered was [a bug with three parts](bugs/starved-trackers-never-recover.md).
Each row has three runs of `large_chat_turns.json` with seed 701 and 114,206 requests. No output was wrong, and no accepted request failed.

| Code | Trackers' CPUs | False verdicts | Violations | Fallbacks | Refused | Withheld CPU-seconds |
|---|---|---|---|---|---|---|
| 7201f8f | shared | 1,611; 1,161; 0 | 12; 21; 0 | 38,214; 56,170; 73 | 12,812; 11,389; 0 | 1; 6; 1 |
| 7201f8f | their own | 0 | 0 | 44; 46; 55 | 526; 0; 0 | 1 |
| Listener and clients fixed; a third run did not start | shared | 11; 16 | **29; 2,685** | 39,986; 39,512 | **30,546; 31,154** | 3; 15 |
| Lazy statuses too | shared | 0 | 0 | 84; 92; 52 | **6,040; 6,901**; 0 | 18; 59; 11 |
| The same | their own, but 0.14 of a core each for 6 s | **1; 2; 2** | 0 | 17,115; 16,997; 14,798 | 13,583; 6,850; 4,817 | 52; 24; 10 |

In the last row every lease ended, none did once the trackers had had their CPUs back for 3 s, and each new pod was admitted within 0.4 s.
We did not read the records of its five false verdicts. The refusals of the last two rows are all `gateway_hold`, on a machine that is 80 to 85% busy.

**Each part by itself.** The clients of `measure_trackers.py` stood in for the same fleet, and a busy loop left each tracker 0.12 of a core for 8 s,
then 0.35 for 16 s, and then 0.7. These are single runs on a busy machine.

| | Backlog at 0.35 | Leases at 0.35 | Dead verdicts in one tracker's log |
|---|---|---|---|
| Before | 4,096 throughout | none returned | 272 |
| The listener continues | 1,000 to 4,096, and up to 18,000 open sockets | few returned | 0 |
| Clients wait 5 s too | empty within 2 s | the last lapse was after 10 s | 0 |

**Wrong guesses.** We had blamed the parsing of each change in every engine, but the changes of a roll are cheap. The expensive change is the end of
all leases: in a fleet of 264 pods, one pause of the trackers cost each rank 8.8 ms, mostly in `compute_status` and the allocator, and now costs 2.7 ms.
Then we expected the first two fixes to be enough. They made one machine worse: leases now returned every 8 s, the ranks took 17 to 20 cores
instead of 8 to recompute their views, and the trackers fell to 0.14 again.

**Not built.** `up` could reserve CPUs for its trackers. That removes the trigger on one machine, but would have hidden the bug.
The 2.7 ms that remain are mostly three snapshots, which a watcher could skip if it named its offset in the feed.

## What only several machines can answer
- Do 100,000 streams at 3,000 turns/s keep their token gaps through pod faults, the loss of a quarter of the hosts, and a rolling replacement?
  Their 2 million tokens a second need about 60 cores, and the load generator 25 more.
- Does anything of the collapse remain when no tracker shares its machine?
- Does `large_agents.json` hold? Its streams and its turns each took over a third of 32 cores alone, and its preload takes ten minutes.
- Does one gateway with 8 cores hold 15,000 streams over HTTP to the engines? That takes 30,000 descriptors. All our machines allow 20,000, so it stays unmeasured.

For the first three, start the roles as in docs/operations.md with the scenario's settings, and follow "A cluster that bench did not start" in docs/bench.md.
`bench --gateway` injects no fault, so the scenario's faults must be applied from outside and listed for `report`.

### A first attempt on 31 machines
It had 156 vCPUs and one group of trackers, and answered nothing, because the machines' network is a tunnel with one thread on each. That carries 105,000 to 150,000
packets a second. The trackers' and the ranks' tunnels were full from the start, with up to a fifth of their packets dropped, and round trips to a
tracker of 0.3 s at the median and 2 s at p90. So there were thousands of false verdicts, most of them `dead`, and 80% of the requests were refused. We ended it after 100 s.
The next attempt needs three groups of trackers and more machines, so that none has over 50,000 packets a second.

### Large chat on 57 machines
**The target is missed.** One run of `large_chat.json` (c796755, seeds 800 to 815) had 203 vCPUs: 9 machines of 3 for three groups of trackers, 12 of 3 for the pods,
20 of 3 for the decode workers, and 16 of 5 for the gateways. Each gateway shared its machine with a load generator, which sent only to it. So no conversation
changed its gateway, and each of the 16 records was checked with the events of its own requests. nftables cut off three machines, which had a quarter of the pods.
The hypervisor withheld a tenth of the CPU time, and at times three fifths of one gateway's machine, which served only 14% of its requests.

| | Result |
|---|---|
| Requests: correct; refused; failed; wrong | 681,020; **339,054 (33%)**; 0; 0 |
| Streams at most; during the roll | **87,264**; 51,000 to 75,000 |
| Inter-token p99 of each gateway | **159 to 233 ms** |
| Within 500 ms and 1 s added: kills; pauses; the partition; drains. Refusals are left out | 77 and 80 of 81; **6** and 17 of 18; **318** and 408 of 413; 943 and 965 of 967 |
| False verdicts in one record; `dead` among them | **601; 145** |
| Violations | 164, which are an error of the check |

The gateways' machines were the limit: 4.1 busy cores and 0.6 withheld, of 5, with 95,000 packets a second in the tunnel. All but 358 refusals were `gateway_hold`.
A machine of 40 decode workers had 74,000 packets a second, one of 170 ranks 25,000, and a tracker 30,000 to 35,000.

**A tracker's restart causes false verdicts here.** 384 of the 601 came within 15 s of the three restarts, in every group. The ranks' machines and the other trackers then took up to
0.9 more cores, for up to 20 s. We suppose that 170 ranks on three cores miss probes while each reads a snapshot, and that the further probes then fill the trackers' tunnels. We have no profile, and no run without the
fixes above. Another 174 were on two machines, mostly while the hypervisor withheld up to a third of their time, and 33 followed the partition by 2 to 5 s. Each episode ended by itself, and the roll finished.

**The violations** were all `stall_before_load`. A hedge had lost before its load began, and the rule counted its wait until the stream's end, so the partition of its pod fell into it.
We read the gateways' events for 129 of them, and each attempt had ended within 750 ms. The rule now ends that wait at `hedge_end`. The records were not checked again.

### Agents on 42 machines
**It holds 30,000 streams through pod faults, and collapses in the roll.** One run of `large_agents.json` (c796755, seeds 800 to 811) had 150 vCPUs of the same kind: two groups of
trackers, 12 machines of 3 for the pods, 12 of 3 for the decode workers, and 12 of 5 for as many gateways and their load generators. From the first fault on, the decode machines had
2.2 busy cores and 0.4 withheld, and one gateway's machine lost half of its time. No output of 273,512 requests was wrong.

| Sent at | Correct | Refused | Streams at most | False verdicts in one record |
|---|---|---|---|---|
| 600 to 680 s: 12 pods killed and 12 paused | 77,672 | 36 | 29,735 | 9 |
| 680 to 700 s: the roll begins at 690 | 18,188 | 1,022 | 29,757 | **76** |
| Later: each second, a pod and three decode workers are replaced | 50,000 | **88,594 (64%)** | 27,586, and then 10,000 to 15,000 | **581** |

Of the requests in flight, 47 of 64 had at most 500 ms added in the kills, and 17 of 42 in the pauses. The inter-token p99 of each gateway was 187 to 265 ms.
The refusals were 96% `gateway_hold`, and the fleet did not recover while the traffic lasted. One gateway's requests computed 2.4 tokens for each new one.

**Promises were violated,** all after the roll began:

| Rule | Count | What the records show |
|---|---|---|
| `stall_too_long` | 414 | 2.0 to 4.1 s without payload, and 2.3 s at the median. We suppose that a starved consumer's observed clock ran slow. |
| `missing_fallback` | 159 | The one that we read came 506 ms after its `abandon`, where 500 are allowed. |
| `accepted_request_failed`, `ended_past_deadline` | 5, 10 | 16 accepted requests failed in all. The one that we read lost its pod to a false verdict, and its local prefill had not begun 51 s later. |
| `lost_response` | 379 | We stopped the fleet 75 s after the traffic, and these were still open. |
| `loser_not_cancelled`, `missing_event` | 17, 30 | Not read. |

**Some streams paused for over 100 s.** In one that we read, the decode worker went silent, false verdicts ended two handoffs of the hedge and silence a third, and the local prefill of 54,000 tokens took 47 s.
We do not know why the first worker sent nothing meanwhile, although it got the cancellation at once.

**The cause is open.** A roll moves every stream, and sends each 280 KB body again, which these machines had no room for. Late polls then start hedges, which add the same load, and late probes
exclude healthy pods, whose long prompts go to local prefill. That is a reading of four requests, without a profile. The next run should have twice the CPUs or a slower roll, to tell
overload from a defect, and a budget for hedges after silence is the first change to try.
