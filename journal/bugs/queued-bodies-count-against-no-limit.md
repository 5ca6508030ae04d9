# Bodies that waited for the gateway's thread counted against no limit

**Found by** a tester: one client's `/detokenize` bodies of 29 MiB took a gateway to 6.27 GiB in 10 s, without a 503.

**Cause.** A relay thread stopped counting a body when it was complete, and the gateway began when its own thread ran the handler.
That thread also parsed and copied the bodies of forwarded routes. Responses that a client had not read counted nowhere either.

**Fix.** A `MemoryClaim` follows the body until its handler has run, and another counts unwritten output. Relay threads validate forwarded
bodies, without JSON values for their token ids, and the request to the engine shares the body.

**Cost.** Slow readers can use up the 1 GiB, and new requests then get 503. A response that is still arriving from an engine is not counted.

**Test.** `QueuedBodies.*` and `ResourceLimits.UnreadResponsesCountAgainstTheMemoryLimit`. The tester's script now keeps 0.17 GiB.

MEMORY_RESULT
