# A pause of over 1.35 s discards a prefill that cannot restart in time

**Found by** a language model that tested the gateway. A stream with 5 s of local prefill and a timeout of 9 s got a 503 after a pause
of 1.7 s, although staying would have ended at 7.1 s.

**Cause.** The gateway replaces a control connection that is silent for 1.35 s, and that ends every request without a first token.

**Fix.** The gateway keeps the connection for an admitted local prefill if even the best restart is late, and for as long as the prefill
plus the silence still meets the deadline. The instance's other requests leave at the usual time.

**Tests.** `HungInstance.KeepsAPrefillThatCannotRestartInTimeDuringALongPause` and the three after it. The tester's script completes at 7.1 s,
2 of 2. Under background load, so do pauses of 1.7 and 3 s and a partition of 1.7 s, which all failed before (one run each). After a partition
of 3.4 s the request still failed.

**Cost.** After a partition, the instance returns with TCP's back-off instead of a new connection, for at most about that prefill's length.

**Not changed.** A request that waits for a handoff, or whose prompt a prefill instance may have cached, still leaves after 1.35 s,
because its restart may be in time.

**A second fix.** Another independent tester found that the fix had no effect if the agent had declined a handoff. The predicted end then counted the
prefill twice, because the instance's published queue included it. The gateway now uses the agent's own minimum time
(`RestartDeadline.KeepsALocalPrefillAfterADeclinedHandoffDuringALongPause`), and that tester's script completes at 9.1 s (one run).
With a prefix cache the request still leaves, because the index has its cancelled prefill (`LongPauseDiscardsAPrefillWhoseCancelledHandoffCountsAsCached`).
