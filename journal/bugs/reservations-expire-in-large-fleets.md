# A moved stream's reservations expired between its dispatches

**Found by** a language model that tested the core cluster.

**How it showed.** With 12 workers, of which only one could free enough memory, a moved stream was cut after 15 s in 3 of 8 runs.
That worker admitted up to 44 new requests meanwhile.

**Cause.** Only a dispatch renewed [a reservation](moved-stream-starved-of-memory.md), and a request made one each 50 ms. With more than
about six workers, a round took longer than the 500 ms that a reservation lasts.

**Fix.** The gateway renews all of a request's reservations at each poll interval, by its id on the control connections.

**Test.** `WaitingStream.KeepsItsReservationsOnManyWorkers`. In the tester's script, the worker admitted no new request after the first 3 s,
and the stream completed (one run).

**Cost.** After 3 s, a request keeps room reserved on every worker of a large fleet, so [those admit backfill](reservations-lock-out-the-fleet.md).
