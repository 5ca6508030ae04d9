# Bodies that waited for the gateway's thread counted against no limit

**Found by** a tester: one client's `/detokenize` bodies of 29 MiB took a gateway to 6.27 GiB in 10 s, without a 503.

**Cause.** A relay thread stopped counting a body when it was complete, and the gateway began when its own thread ran the handler.
That thread also parsed and copied the bodies of forwarded routes. Responses that a client had not read counted nowhere either.

**Fix.** A `MemoryClaim` follows the body until its handler has run, and another counts unwritten output. Relay threads validate forwarded
bodies, without JSON values for their token ids, and the request to the engine shares the body.

**Cost.** Slow readers can use up the 1 GiB, and new requests then get 503. A response that is still arriving from an engine is not counted.

**Test.** `QueuedBodies.*` and `ResourceLimits.UnreadResponsesCountAgainstTheMemoryLimit`. The tester's script now keeps 0.17 GiB.

**Measured** once, on 3 CPUs, with 200 decode workers and 16 threads. The budget is 6,144 MiB. Each phase keeps the streams open.

| Phase | Peak RSS, MiB |
|---|---|
| 616 chats of 550,000 tokens fill the limit for open requests; 104 more get 503 | 3,053 |
| 50 workers are killed | 3,121 |
| 48 clients upload 31 MiB of text, then token ids, then many members | 4,555 |
| They upload 31 MiB with 16 million values | 5,469 |

No stream ended. An earlier build with `RLIMIT_DATA` at 6 GiB also kept its streams, but that limit counts untouched pages, so some uploads got 500.
