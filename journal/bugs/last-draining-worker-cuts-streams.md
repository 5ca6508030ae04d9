# Draining workers admitted requests until they exited

**Found by** a language model that tested operations.

**How it showed.** After SIGTERM to all decode workers under traffic, 19 streams that began in the last 2 s of the drain were cut.

**Cause.** A draining instance is the last resort for new requests, however little of its drain remains.

**Fix.** A new request is not assigned to a draining instance unless its prefill, its certain output and `max_queue_wait_ms` end before
the drain timeout. It goes to another instance, or gets 503 `no_decode_worker`.

**Tests.** `DrainingInstance.AsTheLastOneTakesOnlyRequestsThatEndBeforeItsExit` and `PassesOnALongRequestThatWasSentBeforeItsDrain`.
In the tester's script with two workers, 294 requests completed, 25 got 503, and none was cut (one run).

**Cost.** The gateway uses its own `drain_timeout_ms`, from when it learned of the drain. Output beyond the certain length, as is usual
with vLLM, can still be cut.
