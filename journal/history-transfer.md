# How a history moves between instances

## Problem
After the loss of a pod, its conversations were computed again or stayed on their decode instances for good
([history-failover.md](history-failover.md), [where-the-time-goes.md](where-the-time-goes.md)). A history of 70,000 tokens takes 7.7 s at 110 us a token,
although the decode instance still has it, with the last answer. A handoff could only go from a prefill instance to a
decode instance, and only for a whole prompt. This file covers the agents' protocol, not the gateway's choice of a plan.

## How the source finds the prefix
Only the last option was built. The others were rejected on their design, without a measurement.

| Option | For | Against |
|---|---|---|
| The loader asks by chained page digests, without the request | No prompt is uploaded and tokenized again. An instance could push histories ahead of a turn. | Every instance must hash pages alike, with salt, adapter and media, across versions of the engine. Whoever knows a digest can read that state. It needs an index and a pin that belong to no request, and 70,000 tokens are 4,375 digests. |
| The source keeps a handle to the last turn, and the gateway remembers it | A short message | The next turn's tokens can differ, as when a template drops reasoning. Handles are state for each conversation, at every gateway. |
| A shared store of pages | It survives the loss of both copies. | A further service to run, and every page is written to it. |
| **The source gets the request itself** | The engine's own lookup decides what matches. The decode instance has the request anyway. The digest of the prompt and the tickets exist already. | A third instance must parse and tokenize the prompt for an offer-only dispatch. Nothing moves before a turn asks for it. |

So a history is a handoff in the other direction. The token range enters the ticket's key, and two instances that
disagree on it find no offer. Tickets of a whole prompt are unchanged, so mixed fleets work.

## Who fixes the ranges
The gateway's index only estimates a hit, so the prefill agent holds the request until both real hits are known. That
costs a round trip after the later arrival. The offer and the load are requested together: waiting for the source's
confirmation would add one of its steps.

The handoff's first token is a part of its tickets too. If the gateway stated it to both sides, a plan that crossed the
prefill agent's timeout would leave them with different tickets, and a load would wait 1.7 s for an offer that never comes.
So the prefill agent reports the value that it uses, and the assignment copies it.

That first design was wrong for a second attempt, whose assignment must reach the decode agent within 150 ms. There the
decode instance's hit is known, so the dispatch states a final value and the offers exist at once.

## The queue
A waiting request counts as its suffix, or it would be placed and refused as a cold prompt. After a failed load it would
then hold a position that it got with 5% of its work. It queues anew if its work more than doubles; the factor is the
one by which prompts overtake each other, and was not tuned. The time before its first step is no loss of the device,
or a slow source would get the pod degraded.

## Pins
An offer counts until the engine reports its release, also after a cancellation. Offers may pin half of the cache, but
a single one may exceed that, or the longest histories could never move. An offer-only request counts with its whole hit.
No side waits for memory, so no cycle of waits can form. With pools of 1 to 32 prompts, 2% of the simulated offers were declined.

## Simulation
`simulate --scenario history` runs conversations under all fault kinds, and aims further faults at the source or the loader
of a running load. Some fleets mix instances with and without history transfer.

| Seeds | Loads | Result |
|---|---|---|
| 100,000 to 117,999, before the fixes | not counted | 5 failed: 2 by [a hidden hang](bugs/history-offer-hides-hang.md), 2 by a wrong check, 1 by an early failure of a request without a history |
| 200,000 to 219,999 | 124,629, of which 112,906 were used | none failed |
| 300,000 to 319,999, some with engines that act like vLLM | 124,035 | 5 failed, none in a history load: 2 by [a wrong first speed](bugs/first-speed-sample-of-a-pod.md), 1 by a check that counted a later scale-up, 1 by a late stream after a drain, and 1 as below |
| 400,000 to 409,999, after the fix of the speed | 61,711 | none failed |

A decode instance declines the stripes of a handoff that it has cached. That message is not repeated, and in one seed it did not
arrive, probably on a connection from before the rank's restart. The blocks then wait for the offer's claim timeout of 30 s. This is open.

The first wrong check took the start of prefill for a load's first byte, although a decode instance skips what it caches.

Deliberate defects show what the 500 seeds of the build find:

| Defect | Failing seeds |
|---|---|
| A failed load is accepted | 30 |
| Prefill starts before a cancelled load has ended | 34 |
| The agent cancels no offer | 10 |
| A missing plan never times out | 0; only a unit test covers that timeout |

With engines that act like vLLM, 29 of 5,000 seeds broke the promise of every deadline. The five requests that were traced had no history load:
such an engine states neither its speed nor the output's length. Those engines therefore run only where an accepted request
may fail, as in the failover scenarios.
