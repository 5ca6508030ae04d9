# Closing a loader dropped its `release_offer`

**Found by** a language model that tested the library. `release_offer` and then `close`, on a loader without a connection
to that source, left the offer for its `claim_timeout` of 30 s in 5 of 5 trials.

**Cause.** The destructor closed the connection before its handshake had ended, with the `Decline` still queued.

**Fix.** The destructor pings each connection that has an unanswered `Decline`, and waits up to 200 ms for the pongs.
On the runtime's own thread it cannot wait, as in `paged::Receiver`, so the source's timeouts still apply there.

**Test.** `test_release_reaches_the_source_although_its_loader_closes_at_once`.

**Cost.** Such a close takes a round trip, or 200 ms if a source is silent.
