# An old refusal kept a request on a hung worker

**Found by** a language model that tested the core cluster.

**How it showed.** A worker was briefly full and refused a request. The other one admitted it and hung, and the request failed beside the
idle first one. Under random load with hangs, 4 of 594 requests failed, most after they were sent back to the hung worker.

**Cause.** A refusal excluded its instance until the first token. And a stalled instance was the last resort of a refused request,
whose reservations its arrival there ended.

**Fix.** For an admitted request, an exclusion ends 1 s after the next dispatch, unless that instance has failed it. A request
with a reservation on an available instance is not sent to a stalled one.

**Tests.** `HungInstance.LosesARequestToAnInstanceThatRefusedItEarlier`, `GetsNoRequestBackThatHasAReservationElsewhere` and
`KeepsARequestThatTheOtherInstanceHasFailed`. The tester's request completes, and the random load fails none of 594 (one run each).

**Cost.** A request can leave an instance that recovers, and then wait for one that is still full.
