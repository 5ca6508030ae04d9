# Second decode attempts

It replaces the rules of [decode-attempts.md](decode-attempts.md) for leaving an instance, and the room reservations.

## Problem

A request had one decode attempt at a time. When its instance fell silent, the gateway had to guess: leaving discards the
work of an instance that only pauses, and staying wastes the deadline on one that is lost. Six rules made that guess from
estimates of a restart, and each had been added to repair the previous one. Two relied on a speed that vLLM does not state.

A moved request also asked for admission again. It was refused for lack of room or of the admission margin, and polled for
a reservation, which needed six protocol fields and a backfill rule.

The simulator's failover oracle measured the result: in 30,000 seeds, 335 accepted requests failed although staying or
restarting was in time. That leaves out 778 sampled streams, which replay fixes.

## Design

- **Suspicion starts a second attempt and cancels nothing.** `DecodeAttempt` states its health, and the pure `select_action`
  maps two healths and the best free instance to an action. One table says which instance justifies which second attempt.
- **Only proof cancels.** New output cancels the other attempt. So does a healthy attempt whose lower bound of progress is
  above the other's upper bound. An instance that is cut off may go on generating, so its upper bound is the wall time.
- **A drain holds the old output back.** Every token of the draining instance would outdate its successor. So its events stay
  unread until the successor has output, and are relayed if that becomes suspect or the response ends. The handover starts
  only where the prefill waits at most 500 ms, which paces the streams of one instance.
  [A long handover](bugs/drain-froze-streams.md) waits for the last third of the drain.
- **The agent queues an accepted request,** without blocks and before all new ones. If its deadline cannot be guaranteed,
  it gets the earliest later one that can, so it makes no admitted request late.
- **Each handoff has its own `Placement`.** A prefill instance answers 503 when its consumer dies. That host was excluded for
  the whole request, and a special rule readmitted it. Now the exclusion ends with the handoff.
- **One budget** counts the crashes and stalls of both roles. The deadline is constant, and a response that has begun has an idle timeout.

## Results

Avoidable failures of `simulate --scenario failover`, without sampled streams:

| Build | Seeds | Failures |
|---|---|---|
| One attempt | 1 to 6,000; 1 to 30,000 | 59; 335 |
| Second attempts and the queue, as first written | 1 to 6,000 | 9 |
| With the first four corrections below | 1 to 30,000 | 0 |
| The same build | 30,000 new seeds | 4 |
| With all corrections | 1 to 30,000; 30,000 further new seeds | 0; 3, and 1 by an error of the oracle |

Second attempts and the queue were not measured apart. Of the 59, 49 were wrong guesses and 10 followed a refusal.
The oracle changed three times: it no longer demands that an overtaken attempt is kept for a later fault of the other one,
it counts prefill crashes in the budget, and it counts the memory of a competitor that is killed only later.

A loopback cluster with timed devices had 6 pods of 4 ranks, 12 decode workers and 2 gateways, on 2 cores. It served
60 turns/s with means of 2,400 prompt and 100 output tokens, without prefix caches. Each run had four faults of each kind.
Old and new alternated on three seeds, and the runs are pooled. All 11,381 turns of each build were correct.

| Fault of a decode worker | Longest gap of its streams, p50 and p99 in ms | The same beyond the prompt's prefill, p99 | Turns without a first token that lost at most 500 ms |
|---|---|---|---|
| Kill | 374, 2,171 → 341, 2,389 | 686 → 647 | 21 of 22 → 12 of 12 |
| Pause of 0.6 s | 767, 2,315 → 644, 1,013 | 925 → 611 | 19 of 29 → 25 of 25 |
| Pause of 2.2 s | 729, 2,475 → 723, 2,229 | 1,027 → 829 | 19 of 28 → 18 of 30 |
| Partition | 751, 2,339 → 746, 2,206 | 908 → 910 | 18 of 26 → 23 of 29 |
| Drain, with a timeout of 2 s | 184, 1,863 → 346, 1,829 | 713 → 634 | 25 of 25 → 17 of 17 |

Each row has 208 to 353 streams. The last column is 78% → 84% in all, from few turns. Silence takes 350 to 575 ms to
detect, so neither build reaches 99% there. A drain's median gap is worse, because a stream that could have ended in place
now moves too. The gateways' CPU time for a turn was 3.57, 3.53 and 3.57 ms before, and 3.43, 3.47 and 3.53 ms after.

Second attempts do not amplify an overload. Four ranks and four workers of 14 streams got twice their capacity for 26 s, on one
core, and a worker paused for 700 ms every 2 s. No accepted turn failed with either build.

| Three seeds | Completed turns | Computed prompt tokens, in thousands | Longest gap of a stream, p99 in ms |
|---|---|---|---|
| Before | 340, 338, 337 | 1,033, 1,028, 1,024 | 2,024, 1,957, 1,785 |
| After | 396, 408, 402 | 986, 970, 1,000 | 750, 747, 750 |

With vLLM on three cores, eight sampled streams of 1,000 tokens survived each fault of a decode instance, in one run each. The longest gap
was 0.14 s for a drain, 0.44 s for a kill, 1.09 s for a pause and 0.66 s for a pause of the engine core.

In a rolling upgrade from 0.3.0 on full fake workers, with two drains and three kills, a gateway of either version lost none of about 155 accepted requests.

Conditions (`if`, `&&`, `||` and `?:`) fell less than planned:

| | Before | After |
|---|---|---|
| `ClientRequest` | 216 | 186 |
| `MoveRules`, then `select_action` | 97 | 21 |
| `DecodeAttempt` | 50 | 101 |

The aim was 200 for all three. About 100 of those in `ClientRequest` are admission and the meaning of engines' errors, which did not
change. The detection of silence and stalls moved into `DecodeAttempt` instead of disappearing.

## Corrections and wrong guesses

- **A new connection looked like a recovery.** An instance that restarted after a power loss answered polls again, so its dead
  attempt counted as healthy and cancelled the live one. An attempt now stays silent until the agent has confirmed it.
- **A queued request did not learn of free memory elsewhere,** which agents do not publish. A gateway with such a request polls
  every 100 ms, and compares the free memory with the need that the agent has stated.
- **A queued response that could no longer be in time** took the room of one that could. It is now cancelled.
- **An unmeasured decode device assumes the prefill instances' speed,** so local prefill tied with a striped handoff that was four
  times faster. The tie now goes to the handoff.
- **Which of two suspect attempts to replace** could not be decided by their health. Replacing the silent one lost a response that
  was about to arrive, and keeping both lost one whose instance was dead. The draining one now goes, even for a busy instance.
- **Giving a second attempt a new handoff** raised the TTFT behind a slow API server from under 450 to 775 ms. It now takes over
  the prefill of an attempt that has not arrived, since no decode agent knows that handoff.
- **Two queues instead of reservations everywhere** passed the old tests, which had bounded the wait only through the old
  deadline. Two streams waited 18 and 41 s instead of 2.3 and 8.5 s, behind single long responses. The second queue now is on
  the instance whose responses all end first, which gave 2.2 and 8.5 s. In three other scenarios the queue is faster
  than the reservations: 1.0, 11 and 15 s instead of 6.6, 22 and 22 s.
- **The new seeds** found that an instance stayed excluded after its restart, that a pause counted as a possible crash, and
  that an unmeasured prefill agent never got the fleet's speed. A restarted, cold instance then cancelled a queued attempt whose
  instance had the prompt cached, so that attempt now stays.

## Costs

- The three remaining failures each cancelled a queued attempt for one that then was late. Keeping it until the other's first token
  was rejected without a measurement: two queues with the same order would then admit every request twice. [request-path-audit.md](request-path-audit.md) measures and fixes it.
- A request that stalls engines stops three instead of two, because the comparison of run times is gone. `max_failed_attempts` can be 2.
- A response that is no stream runs twice to its end after a drain, or after a pause that lets the second attempt overtake the first.
- With vLLM, the expected end of a response comes from the memory that it reserves, so the choice of the second queue is rough.
- The estimates of a request's durations are not yet unified: `DeviceMeter` keeps all its speeds.
