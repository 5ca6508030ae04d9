# A short pause discarded a response that was in time

**Found by** a language model that tested the gateway, as a regression of [an earlier fix](restart-estimate-ignores-handoff.md).

**How it showed.** A worker paused for 600 ms under a non-streaming request with a long prompt. The request restarted and got a 503 at its
deadline: 8 of 8 times with a prefix cache, and 2 of 8 with striping. Without the restart it was in time.

**Cause.** The gateway relied on the predicted time of a handoff, which is a mean. With a cache, it also expected a hit for a prompt whose
prefill had been cancelled.

**Fix.** If only a handoff could be in time, the request waits 1 s longer for a silent instance. A predicted prefix hit counts only if
a handoff has delivered this request's prompt.

**Tests.** `HungInstance.KeepsThatResponseDuringAShortPause` and `KeepsAResponseWhoseRestartNeedsThePrefixOfACancelledPrefill`.
`LosesAResponseThatOnlyAHandoffCanRestartInTime` now allows 1.6 s for the move instead of 1 s, because a move within 1 s is this bug.

**Cost.** A request on a lost worker fails if its restart had less than 1 s to spare, or needed a prefix that another request cached
(`KnownIssue.ResponseWithoutSlackStaysOnALostInstance`). The gateway cannot tell that loss from a pause in time.

**Rejected.** Leaving at the last moment that the prediction allows: such a restart has no slack, and a pause can span that moment.

**A regression of this fix.** Another independent tester found that any prefix hit before a transfer made a restart count as late,
so a request stayed on a hung worker although a striped handoff had 1.7 s to spare. The estimate now leaves out only the hit
(`LosesAResponseWhoseHandoffIsInTimeWithoutThatPrefix`).
