# Waiting instead of refusing

## Problem

Admission judged each request by itself and at one moment. That refused four kinds of traffic that a fleet had the capacity for.

| Traffic | Cause |
|---|---|
| 12 parallel requests with one new context: 10 got 429 on an idle vLLM fleet | Each counts all of the context, as memory, as a queue for the device, and as reserve. |
| A long prompt beside steady short ones got 429 at every retry | The short ones take all memory that becomes free. |
| Prompts of 6 s on two ranks: 5% refused at 20% load, and 17% at 60% | One running request is a queue beyond the limit of 3 s. |
| Cached turns on a new gateway were held | The device limit counted their histories as work. |

## A shared context

| Option | Verdict |
|---|---|
| The decode agent subtracts the pages that pending requests share | It fixes one of three counts, and needs code in every engine. Not built. |
| The gateway always holds a request whose prefix is being computed | It saves the most work. But the request then shares the other one's faults, and waits for that one's own suffix. Not built. |
| **It holds the request only instead of refusing it** | No admitted request changes. Idle ranks still compute the context several times, and so does each gateway. |

A request registers one key, in the second half of its uncached part. My first version did so for cached turns too, so a repeated
turn waited for a prefix that saved it nothing. A request waits once; if those that compute its prefix are cancelled, it gets one more attempt.

## Memory

Keeping room free after a refusal would depend on the client's retry reaching the same instance. So the request uses the
queue of the moved streams, with these bounds:

- It needs twice the mean memory of the instance's requests. Equal requests are still refused within 50 ms.
- The room is expected within half of the time that its prefill leaves. Without the prefill in that bound, a request waited 1 s and was then refused.
- The instance is the last that the gateway would ask, and only one request waits there. A moved stream displaces it.
- The instance refuses other new requests meanwhile, so a pause of the same length follows each wait.

## The limit on the wait

Letting each prompt wait for as long as its own prefill would not help the short ones behind a long one, and would favour the costliest under overload.
The limit now follows the mean prefill time of the last 16 admitted requests. Agent traffic has a mean of 0.3 s, and is unaffected.
In the simulator, with 151 log-normal prompts of 6 s at 60% load, two ranks refused 10 instead of 25. Before the change, 8 ranks refused
at most one, and 32 none. With a client timeout of 60 s, 32 ranks refused 5, whose timeout left no reserve for local prefill. That is unchanged.
I could not reproduce one earlier report of 59% refused at 19% load, which was on busy CPUs.

## Replayed tokens

A moved stream's earlier output is computed on the decode instance, with a handoff or without. It now counts in the request's reservation, and
from the end of the handoff until the first token as work that nothing can overtake. The open step counts twice in that time.
