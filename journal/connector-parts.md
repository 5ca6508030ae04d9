# Overlapping vLLM's prefill with the transfer

## Problem
The connector offered a prompt after its last step, so a broken data path showed only then, and the
whole transfer was added to the time to first token. With the agents, tickets leave before prefill
starts. This entry replaces "When the offer is made" in [vllm-connector.md](vllm-connector.md).

## One offer or many
| Option | Result |
|---|---|
| One offer, published step by step | Not built. Its memory must be known at the first byte, but vLLM allocates by step. A step of over 1.7 s would be a stall. |
| One offer for each step | Not built. The decode instance cannot derive the step boundaries. |
| **One offer for each 512 tokens, at most 64** | A part gets its memory when it is complete, and waiting for it is no stall while layers finish. |

The size was not tuned. On real vLLM (CPU, loopback, float32, a busy machine), the last of four parts of
a 94 MB prompt arrived 24 ms after the end of prefill. The cost is a set of events for each part.

## Who holds the pages
`request_finished` can delay a free, but preemption cannot be delayed, and now a consumer may be reading.
Blocking the worker until the offers are released would stop the model for a slow consumer. So each
part takes a reference in vLLM's block pool. Parts are released first to last, which would make the
*start* of a prompt the first to be evicted. A finished request therefore takes one more reference to
all its blocks, and drops it in reverse order.

## Order without a scheduler class
A `scheduler_cls` is one more setting, and users may have their own. The connector instead answers
`None` for a waiting request and sets `next_decode_eligible_step` on a running one. If a step then
computes no prompt, the next defers nothing, because the urgent request may need a paused one's blocks.
`_scheduler_control.py` has these uses of vLLM's internals, and checks the scheduler's members at start-up.

## What went wrong
- A second attempt waited forever in a cache with room for it. vLLM keeps a failed load's reservation,
  so the request competed with itself. Release 0.34 keeps it in another place, and 0.36 also ignores the
  connector after a failure. The connector clears all three.
- A real run gave a first token 46 ms after a fallback whose prefill takes 670 ms: it had used the
  abandoned load, which had completed just before. We had relied on `kCancelLoad`, but the agent drops
  one that was not taken yet. Now any later `kLoad` or `kPrefill` discards the pages.
- Two tests failed because vLLM's `/load` counter can be decremented twice for one request.

## Random faults
One run of `random_faults.py --minutes 4 --check-logprobs` had 39 faults of prefill instances. All 179
completed responses were correct, none failed, and there was no violation or false verdict.

| Fault | Requests | From the fault until the handoff was abandoned: median and maximum, ms |
|---|---|---|
| Killed | 3 | 155, 234 |
| Paused | 6 | 292, 351 |
| Engine core paused | 9 | 269, 309 |
| Data packets dropped | 9 | 359, 514 |
| Link at 10 Mbit/s | 6 | 415, 990 |

A worker's failed load reaches its agent only at the end of a decode step. A connection between the
two removes that wait; [staged-loads.md](staged-loads.md) added it later.
