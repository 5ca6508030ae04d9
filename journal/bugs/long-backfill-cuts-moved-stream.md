# A long new stream took the room that a moved stream had reserved

**Found by** a language model that tested the gateway, as a regression of [an earlier fix](reservations-lock-out-the-fleet.md).

**How it showed.** A moved stream waited for room. The only worker that became free in time had admitted a new stream of 17 s beside its
reservation, and the moved stream was cut, in 4 of 4 runs.

**Cause.** A request of any duration could be backfill.

**Fix.** Only a request with a token limit and a predicted duration of at most 3 s can. The gateway says so in `Dispatch.is_short`.
Backfill stops when the older requests have freed the room, so it delays the moved request by about that time at most.

**Test.** `WaitingStream.KeepsItsRoomFromLongNewStreams`.

**Cost.** While a moved request fits nowhere, every instance can again refuse longer requests, and those without a token limit
(`KnownIssueOfMoves.WaitingRequestCausesRefusalsOfSmallLongRequests`).

**Rejected.** Admitting whatever fits into the capacity beside the reservation: with several older requests, the moved one could
then need all of them to end, instead of the first.
