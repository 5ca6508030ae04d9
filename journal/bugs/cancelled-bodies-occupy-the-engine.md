# An engine parsed the bodies of cancelled attempts before it answered polls

**Found by** a tester's profile of a collapsed fleet, and a review of the design. Of 10,825 dispatches, 674 were admitted.

**Cause.** The multiplexed client copied each whole body into its connection, so a cancellation followed all earlier bodies.
The server ran each handler as the body's last frame arrived, on the loop that also answers polls and sends heartbeats.

**Fix.** The client writes frames only as the socket takes them. A cancellation drops a request that is still queued, and overtakes the rest
of other bodies. A partly sent request is ended with an empty path, so an engine of the last release answers 404 without parsing it.
The server queues bodies from 16 KiB on, reads up to 16 MiB ahead for their cancellations, and runs about 1 MiB of them in each pass.
Queued bodies count against 1 GiB, beyond which the answer is 503.

Queueing alone would not do: a connection reads 256 KiB in a pass, which is less than a pass may parse, so no queue forms without the read-ahead.

**Cost.** A long body waits for two more passes of the loop. One body is still parsed in one piece.

**Test.** `Multiplexed.CancelledBody*`, `ShortRequestOvertakesQueuedBodiesWhichTakeSeveralPasses` and `BodiesBeyondTheMemoryLimitAreRefused`.
Old and new gateways with old, new and mixed engines each completed 100 of 100 checked requests under kills, pauses and cancellations.
