# An oversized prompt got a retryable 503 after the loss of a worker

**Found by** a language model that tested the core fixes.

**How it showed.** For up to 10 s after one of three workers was killed, a prompt that fits no pool got `no_decode_worker` instead of 413.

**Cause.** Status 413 needs the answer of every known decode instance, and the lost one could not be asked.

**Fix.** An agent's hello states its capacity. A lost instance counts as too small if it is no larger than one that has answered 413.
Ignoring all killed instances would be simpler, but would give a final error while the only large worker restarts.

**Tests.** `OversizedPrompt.*`, and `ErrorClass.PromptThatMayFitALargerKilledInstanceGetsARetryableError`. The tester's script gets 413 in 8 of 8 tries.

**Cost.** Two more fields in the hello.
