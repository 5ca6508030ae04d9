# An impossible timeout got 429, after a dispatch to every worker

**Found by** a language model that tested the gateway, as a regression of [an earlier fix](short-timeout-of-cached-prompt.md).

**How it showed.** With prefix caches, an uncached prompt with an impossible timeout got 429 instead of 400 while any worker drained or was full.
Its body was sent to every worker.

**Cause.** The search for a cached prefix had no bound, and counted instances that cannot get the request.

**Fix.** It counts only available instances with the request's fingerprint, and ends with 400 after four of them agree.

**Tests.** `ShortTimeout.IsRejectedAlthoughAnInstanceDrains` and `IsRejectedAfterFourDispatchesInALargeFleet`.

**Cost.** With more than four workers, a new gateway can again miss the one that has the prefix (`KnownIssue.NewGatewayAsksOnlyFourInstancesForAPrefix`).
If fewer than four can be asked because others are full, the answer stays 429: a full one may have the prefix, so a retry can succeed.
