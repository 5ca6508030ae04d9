# A short fault of a pod sent its requests to a degraded worker

**Found by** a language model that tested serving. For 10 s after a fault of 0.6 s, 160 of 160 requests went to a degraded
decode worker, and 120 got 429 beside two idle workers.

**Cause.** A pod's handoffs avoid the workers whose loads from it have failed. The degraded worker had no traffic, so
it was the only one without a failed load.

**Fix.** If avoiding workers leaves a degraded one as the choice, the gateway selects among all workers.

**Test.** `FailedLink.SendsNoTrafficToADegradedInstance` failed before the fix, with 40 of 40 requests.

**Cost.** With a broken link and no other healthy worker, requests use that link and fall back.
