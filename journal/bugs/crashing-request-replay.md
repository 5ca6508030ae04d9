# A request that crashes engines stopped three decode instances

**Found by** language models that tested the vLLM gateway.

**Cause.** The gateway only counted failures, and allowed three. An engine that exited behind a live API server
counted as silent, so that failure had no limit at all.

**Fix.** `FailureHistory` records where the request was at each failure: at an event of its stream, or at a time of its
prefill or generation. The first version took all of prefill for one point, and an independent reviewer failed a harmless
request with two kills. After two failures at the same point the request waits 300 ms. It ends if both instances have had an outage,
no third one has, and no other request of the gateway explains both crashes. A limit of two would also end bystanders.

**Test.** `CrashingRequest.*`. The three `Ends...` cases and the one of the exited engine failed before the fix.

**Cost.** A bystander of two crashes at the same point gets a retryable 503 if its gateway has no other such request.
Its `finish` event says so, and only then does `check` accept two faulted workers instead of three.

**Still open.** Three decode instances stop if the request crashes them before their agents report it, if it shares both
crashes with an equally suspect request, or if it is a resumed stream. Prefill instances have [their own limit](crashing-request-prefill-instances.md).
