# A short pause moved a stream whose restart could not be in time

**Found by** a language model that tested the gateway, partly as a regression of [an earlier fix](old-refusal-keeps-request-on-hung-worker.md).

**How it showed.** A worker paused for 600 ms, 4.6 s into a local prefill of 5.3 s. The stream left it, although the other worker was full,
and got a 503 at its deadline of 9.5 s.

**Cause.** Nothing checked that a restart could give a stream its first token in time, or that another instance had room.

**Fix.** The check for a [hopeless restart](hopeless-restart.md) covers a stream's first token. During a short pause, an admitted request with a
timeout and without output leaves only for an instance that seems to have room.

**Tests.** `HungInstance.KeepsAStreamWhoseFirstTokenWouldBeLateAfterARestart` and `KeepsAPrefillDuringAShortPauseIfNoOtherInstanceHasRoom`.

**Cost.** In a full fleet, such a request leaves a lost worker up to 1 s later.
