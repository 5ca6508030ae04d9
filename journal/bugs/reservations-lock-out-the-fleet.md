# One moved request made every worker refuse every new request

**Found by** a language model that tested the core cluster.

**How it showed.** A moved request of 7,000 tokens fitted on none of three workers, each of which held one long stream. From 3 s after the
move until a stream ended, all 190 requests of 50 tokens got 429, with 46% of every cache free.

**Cause.** After 3 s, [every instance reserves room](moved-stream-starved-of-memory.md), even if new requests are not what keeps the moved
one out. [Lasting renewals](reservations-expire-in-large-fleets.md) would have extended that to fleets of any size.

**Fix.** Only a request's first reservation refuses new requests at once. A further one admits them, as backfill, for as long as the moved
request would not fit without that backfill either.

**Test.** `WaitingStream.LetsShortRequestsPassWhileOlderStreamsHoldItsRoom`. In the tester's script, 190 of 190 complete (one run).

**Cost.** The moved request can wait for the older requests and then for the backfill. In the script for expiring reservations, its gap was
3.7, 3.8 and 9.5 s. The first reserving instance still refuses new requests, and that can be the only one left.
