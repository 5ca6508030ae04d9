# One worker without a prefix rejected a cached conversation's timeout

**Found by** a language model that tested the core cluster.

**How it showed.** After a gateway restart, 2 of 8 cached conversations got the final `timeout_too_short` from an idle cluster.

**Cause.** A new gateway has an empty prefix index. It took the first worker's uncached prefill time for the fleet's.

**Fix.** If the prefill decides the verdict, the gateway asks the other decode instances with a prefix cache. It answers 400 only
if all of them agree, and 429 if one cannot be asked. A hit at a prefill instance alone does not count, because admission needs
time for local prefill.

**Tests.** `ShortTimeout.*`. In the tester's script, 8 of 8 turns complete at the first try (one run).

**Cost.** With prefix caches, an uncached prompt with such a timeout is sent to every decode instance before its rejection.
