# An oracle for requests whose decode worker fails

## Problem

The simulator's deadline check accepted any failure once a decode worker could have a fault. So no seed found the known
issues of moves, and nothing could judge a replacement of the move rules. The fake engine also differs from vLLM exactly
where those rules apply, and the gateway's tests counted dispatches, which a second concurrent attempt would change.

## Options

| Option | Result |
|---|---|
| Replay the seed with a gateway that always stays, and with one that always moves | Not built. It needs switches in the gateway, and a restart would pass the admission that is under test |
| Compute upper bounds from the model's costs, the injected faults and the other requests | Chosen |
| Apply that oracle to the existing scenarios only | It found no bug in 20,000 seeds: 55,744 accepted requests met a decode fault, and 1,010 failed, none avoidably |
| Add scenarios with long requests and random timeouts | 14 classified failures in 3,000 seeds |
| Aim the fault at a request's worker, and derive its timeout from one way to recover | 153 in 10,000 seeds, three times the rate. Chosen |

The bounds held for all 2,292 successful restarts of non-streaming requests in 5,000 seeds. Their least margin was 131 ms,
and their median margin 0.7 s. So the oracle misses failures that had less slack than that.

## Baseline

`simulate --scenario failover --seeds 30000`, with one decode attempt at a time: 44,787 accepted requests met a decode
fault, 8,794 failed, and 1,113 of those avoidably. The scenarios are built to be tight, so these are no rates of real traffic.

| Cause | Count |
|---|---|
| A sampled stream of the vLLM profile is cut | 778 |
| The vLLM profile leaves a pause, stays on a drain, or declines a handoff | 73, 23, 1 |
| A request stays on a lost worker, although a handoff, a local prefill or a prefix hit was in time | 56, 49, 5 |
| It leaves a worker that recovers: for a slower one, during its local prefill, or with a prefix hit | 57, 16, 14 |
| After a move, its local prefill is refused, it returns to a drain, a late response takes its room, or it misses free room | 22, 14, 3, 2 |

The README lacked three of these: staying despite a local prefill, declining a handoff, and missing free room. A sampled stream
on a host that lost power also waits a minute for its error.

One known issue has no seed: a moved request that loses its position in a prefill queue. The oracle lets every competitor
go first, which costs as much. Scenarios with one saturated pod did not change that, so only its scripted test pins it.

## Wrong guesses

Each of these made the oracle demand too much, and showed as an unclassified failure.

- A stream that has begun has no deadline. It has none only while it produces tokens, or has a worker to move to.
- A device has the model's speed. Devices that share CPUs have no minimum, so the oracle skips those seeds.
- A gateway knows which rank has a prefix. A restarted one did not.
- A restart goes to the worker without any fault. It can go to one that has just returned with an empty cache.

A response that is no stream must now have its answer by the deadline after any fault. That first allowed 75 ms, and failed in
one seed after a gateway's pause: a gateway checks a request only 125 ms after its first token. It now allows the 250 ms of the guarantee.

Without any probe, a hung worker of the vLLM profile looked healthy once its request was cancelled. It keeps the one step
that shows a hang, and only stops sampling its speed.

## The gateway's tests

They now let one attempt finish, and require exactly its output at the client. 28 mutants of the move rules fail both the old
and the new tests. One more, which duplicates the body of a moved response, fails only the new ones.

A throwaway gateway that keeps a suspect attempt open beside the next one failed 23 old regular tests. It passes the new ones, and
makes five expected failures succeed. Three of those would have kept failing in their old form, and so hidden the fix.
