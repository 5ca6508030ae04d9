# Failures that a request had not caused used up its attempts

**Found by** a language model that tested the core cluster.

**How it showed.** When 8 of 12 workers were killed at once, up to 11 of 120 requests failed within 35 ms. A
rolling restart failed a long response that was no stream.

**Cause.** Three failures end a request, so that it cannot crash the whole fleet. It moved at once to workers
whose close the gateway had not read yet. Only a stream cleared its count, and the exit of a draining worker
counted.

**Fix.** The last attempt after a lost connection waits for 300 ms. A draining worker does not count. A response
that is no stream clears its count once it has run for 1 s longer than any failed attempt. Clearing it after any
1 s, or not counting losses before the arrival, would let one request crash any number of engines.

The same counter kept a request on a hung worker after any earlier move. Now only a move for a stall does that.

**Test.** `DecodeLoss.RequestOutlastsOneFaultThatEndsManyConnections` and `LongResponse.*`.

**Cost.** 300 ms for a request that loses two instances. Three resets at equal intervals still fail a response
that is no stream, because they look like a crash at one token.
