# A short pause failed a cached chat turn

**Found by** a language model that tested the core. A turn with 40,000 cached tokens left its worker during a pause of 600 ms. The other worker
needed 4.4 s for the prompt, and the client got a 503. Staying would have been in time.

**Cause.** The time of a restart was the paused worker's own estimate, which left out the tokens in its cache.

**Fix.** After such a hit, and during the first second of a silence, the restart counts as in time only if the next decode instance, or a prefill instance, is expected to be in time with its own cache.

**Tests.** `RestartDeadline.DoesNotCountThePrefixHitOfTheSilentInstance` and the three after it. The tester's script completes with and without a pod (one run each).

**Regression.** The first version applied that rule to the whole outage. An independent tester of it restarted the gateway, whose prefix index was then empty, and
a turn stayed on a lost worker until its timeout, although the other worker had the prefix. It now moves after that second, and the script completes at 4.8 s (one run).

**Cost.** Such a turn moves 1 s later. A pause of over 1.35 s still moves a turn whose prefix no other instance has (`LongPauseMovesATurnThatNeedsThePrefixHitOfItsInstance`).

**Rejected.** Allowing only local prefill during the first second: a request that a pod's cache can restart would then fail on a hung worker.

**Still open.** A third tester showed that the second of waiting fails a turn with under 1.35 s to spare, if its instance is really lost and
a new gateway does not know another instance's prefix. The fix stays, because a short pause of the only instance with the prefix needs no such
coincidence. `CachedTurnWithLittleSlackStaysOnALostInstanceOfANewGateway` is the expected failure.
