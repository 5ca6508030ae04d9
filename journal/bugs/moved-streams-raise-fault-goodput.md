# Moved streams raised the fault goodput

**Found by** the [full-size chat run](../full-size-runs.md), whose median added TTFT was -7 s for kills and -10 s for drains.

**Cause.** `report` counted a request as affected if any of its handoffs met the fault. A running stream that moved, or got a second attempt, has such a handoff,
but had its first token long before. It then counted as good, whatever its pause was. Runs without moves were not affected.

**Fix.** A request whose first token preceded the episode is not affected by it. `sessions.interrupted_streams` has the gaps of such streams.

**Test.** `StreamThatMovesToAFaultyPodDoesNotRaiseTheFaultGoodput`.
