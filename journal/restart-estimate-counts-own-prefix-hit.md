# A short pause failed a cached chat turn

**Found by** an independent tester of the core. A turn with 40,000 cached tokens left its worker during a pause of 600 ms. The other worker
needed 4.4 s for the prompt, and the client got a 503. Staying would have been in time.

**Cause.** The time of a restart was the paused worker's own estimate, which left out the tokens in its cache.

**Fix.** After such a hit, the restart counts as in time only if the next decode instance, or a prefill instance, is expected to be in time with its own cache.

**Tests.** `RestartDeadline.DoesNotCountThePrefixHitOfTheSilentInstance` and the two after it. The tester's script completes with and without a pod (one run each).

**Cost.** If the gateway's prefix index lacks a prefix that another instance has, a request that needs that hit stays on a lost worker.

**Rejected.** Allowing only local prefill during the first second: a request that a pod's cache can restart would then fail on a hung worker.
