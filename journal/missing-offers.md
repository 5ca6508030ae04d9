# A load whose offer never comes

## Problem

A read of a [created ticket](scheduler-tickets.md) may precede its offer. It waited while the engine reported progress,
and we assumed that it needed no timeout of its own. That was wrong: progress on other requests says nothing about a request that
the source has never seen. After a lost request, a restart at the same address, or a release that the source no longer
remembers, the load waited for its whole 30 s. The [independent check](independent-check-library.md) counted 137 such loads.

## Options

These were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Put the pod's incarnation in the ticket | It changes while a source lives, so the scheduler's copy of the endpoint would go stale. |
| Only name the source's instance | It covers the restart, but not a lost request. |
| Only bound the wait | It covers every cause, but each load after a restart waits for the bound. |
| Bound the wait in the loader | The loader cannot tell a missing offer from an unpublished one without another field in the pong, and only the producer knows how long it queues. |
| **Name the instance, and bound the wait in the source** | |

Each `Source` draws a random `instance_id`. The endpoint, the ticket and the read carry it, and another source refuses the read
at once. It is also an input of a derived capability, so the release of an old ticket cannot cancel the new source's offer
for the same request. `offer_timeout` is 1.7 s like the other stall bounds, and excludes a pause of the source's process.

We first made `create_offer` throw for a ticket of another instance. The independent check showed that to be wrong: a request
in flight reaches the restarted worker, which then gets an exception for a race that it cannot avoid. A second run hit the
older exception for a ticket with the previous address. Such an offer is now cancelled at once, like a declined one. A ticket
of another pod or rank still throws.

## Cost

A producer that creates its offer more than 1.7 s after the load started now causes a fallback. It can create the offer
when the request arrives and attach memory later, or raise `offer_timeout`. The vLLM connector needs neither: its tickets
leave the prefill instance only after the step in which the workers created their offers.

## Results

| While the engine makes progress | Before | After | By which change |
|---|---|---|---|
| The request was lost | The load's `timeout` | Under 2 s | `offer_timeout` |
| The source restarted | The load's `timeout` | Under 5 ms on the simulated network | `instance_id` |

In the independent check, no load is left waiting. Its scenario that pauses a pod under many loads now reports 51 to 112 needless
fallbacks from the healthy pod. These are the loads that used to hang: the harness sends its requests to all sources from one
datagram socket, and drops them when the paused pod has filled its buffer. In the two runs that we examined, no source had a record of
any of these requests, and each load ended after 1.71 to 1.75 s. With one socket for each peer and unchanged rules, the scenario passed.
