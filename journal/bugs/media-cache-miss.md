# A valid request with media got status 500 after an earlier one was aborted

**Found by** a language model that tested the vLLM fleet, as a lead.

**How it showed.** With one decode instance, a client cancelled an audio chat within 44 ms and sent it again: 29 of 40 got 500.

**Cause.** If a request is aborted during preprocessing, vLLM's API server takes its media for cached, but the engine never got it. The next
request with that media gets status 500, which repairs the cache. The gateway aborts requests too, when it refuses or moves them. It asked each
instance once, and then relayed the error as final.

**Fix.** Before it relays a 500 that preceded the engine's arrival report, the gateway sends a request with media once more.

**Tests.** `MediaCacheMiss.*`. With vLLM, 40 of 40 complete, with 29 cache misses in the engine's log.

**Cost.** A request with media that always fails has one more attempt. The routes without a handoff, and other routers, still relay the 500.
