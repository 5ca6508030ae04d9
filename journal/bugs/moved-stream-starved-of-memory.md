# New requests took the memory that a moved stream waited for

**Found by** a language model that tested the core cluster.

**How it showed.** After one of two workers was killed, the other refused a moved 30,000-token stream for 15 s, until it failed.
It admitted over 200 new requests meanwhile.

**Cause.** A refused request only polled, so each piece of memory that became free went to a smaller new request. Stream slots had the same race.

**Fix.** A dispatch says whether its request is accepted. An agent that lacks room for such a request reserves that room for 500 ms,
and refuses new requests that would use it. The gateway sends every second attempt to that instance, which renews the reservation, and
tries the others in between. The reservation is at the agent, so it binds all gateways.

**Tests.** `MovedStreamOnFullWorkers.*`. The one with 16 workers also passed before the fix. The first expected-failure test required a
refusal by the stream's own gateway, which would not have stopped other gateways, so these replace it. The tester's script now completes
both long streams, with a longest gap of 2.3 s (one run).

**Cost.** A full instance can refuse new requests for up to 500 ms after the moved one has found room elsewhere.

**A regression.** An independent tester of the fix found that every instance that refused the moved stream reserved room for it,
so five workers refused 75 of 80 short requests. A dispatch now asks for a reservation only if no other instance has one
(`ReservesMemoryOnOneWorkerOnly`).

A second tester then showed that the one reserving instance may free nothing in time, so that the stream was cut again. After 3 s,
every instance that refuses it now reserves (`ReservesOnFurtherWorkersIfTheFirstFreesNothing`). The cost is that new requests
can then be refused on all of them until the stream has room. Renewals have since [left the dispatches](reservations-expire-in-large-fleets.md).
