# Admission while the reserve's speed is unknown

## Problem
A decode instance admits a request because it could prefill it. It rarely does, so its figure for that is old. When busy
loops took every CPU, the ranks became about 70 times slower and the decode devices 12 times. Two workers admitted 13 to 17
requests before they noticed, and could finish 13 to 15 by the deadline. `test_starved_cpus.py` failed in CI, and in 1 of 6 local runs.

**Wrong guess:** we had listed this as a limit that no admission can avoid. That holds only for requests that were
admitted before the slowdown. Here all of them came after it, while the gateway could see that no prefill ended.

## Options
Each row adds to the one above. "Disturbed" runs have 4 CPUs, of which another program takes 15% in spells of 20 to 150 ms.
The burst is `test_overload_of_more_ranks_than_cpus` on 2 CPUs. The samples are small.

| Change | Starved CPUs: failed runs | Longest response of 5,000 ms, disturbed | Burst: failed runs |
|---|---|---|---|
| Reservations follow the last steps. A fallback is "too late" only by the mean speed, not by the bound | 3 of 6 disturbed, 2 of 6 on 2 CPUs | failed | |
| The minimum of 32 overdue requests becomes 2 for each decode instance | 0 of 10 | 4,758 | |
| That limit counts only unfinished remote prefills | 1 of 7 | failed | 6 of 6 |
| A rescued or released request counts for 300 ms more. The slow start counts local prefill too | 0 of 5 | 4,033 | 0 of 6 |

The first change alone cannot work: a worker measures nothing until its first fallback, and the worker without a measurement
looks best and attracts every request. The second would also hold requests behind an engine that compiles a kernel, although
their state had been computed. The third leaked: a released request was not overdue at the next tick, so each slot released several.

An open step must not count for reservations. With it, a compilation of 6 s caused 17 errors in 50 requests.

## Two more causes that these runs showed
- A prefill agent multiplied a new prompt by the slowdown of one late step. The decode agent then skipped a healthy handoff
  for lack of time. The estimate now has the same bound as that of the queue.
- A checksum failure cancels the offer, so the prefill engine answers 503. If that reached the gateway before the decode
  agent's report, the event said `prefill_refused`. The agent now names its own failure in that case. Doing so for every cause was
  wrong: a rescue for slowness cancels the offer too, and became `offer_unavailable`.

## What remains
Requests that were admitted before a device slows down, or soon after, can still miss their deadline. We had put
that time at about 300 ms, which was wrong. Beside busy loops, [an independent check](independent-check-serving-path.md#third-round-on-1b39dc0)
found affected requests that were sent up to 2.2 s after the slowdown began. Not all of them failed: some responses
ended up to 3 s late.
The limit applies to each gateway, so many gateways in front of few workers admit more.
