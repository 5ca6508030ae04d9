# A draining gateway admitted requests that outlasted it

**Found by** a language model that tested the core. Requests of 28 s that arrived 4 s after a SIGTERM were cut 26 s later.

**Cause.** Admission considered only the drains of workers.

**Fix.** The gateway answers 503 `shutting_down` if the request's minimum response time ends after its own exit.

**Test.** `DrainingGateway.RefusesOnlyTheRequestsThatWouldOutlastIt`.

**Cost.** A new error code. With vLLM, only the tokens that are certain count, so a long response can still be cut.
