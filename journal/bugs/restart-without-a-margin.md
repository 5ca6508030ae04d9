# Each short pause failed the few requests whose restart had no slack

**Found by** a language model that tested the core. At 60 requests a second, a pause of 600 ms cost 3 or 4 of 480 their deadline.

**Cause.** A restart counted as in time by a lower bound. But the next agent refuses a request without slack, the retry follows up to
100 ms later, and the gateway ends a request 50 ms before its deadline.

**Fix.** A restart needs 150 ms of slack.

**Test.** `RestartDeadline.LeavesTimeForARefusalAndTheDelivery`. The tester's script completes 960 of 960 in two runs.

**Cost.** A request with less slack stays on a worker that may be lost.

**What remains.** The estimate ignores the queue of the next instance (`ShortPauseMovesARequestBehindALongQueue`).
