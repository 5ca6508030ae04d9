# A draining worker admitted new requests

**Found by** a language model that tested the core cluster.

**How it showed.** With the other worker full, a worker that had got SIGTERM admitted 10 streams of 60 s. All failed when it exited.

**Cause.** A draining instance is a last resort, and the gateway also used that when the others were only full or had refused.

**Fix.** A new request goes to a draining instance only if no decode instance is available. Otherwise it gets 429.

**Test.** `DrainingWorker.GetsNoRequestWhileAnotherIsOnlyFull`.

**Cost.** At peak load, a short request that the draining worker could have finished is refused.
