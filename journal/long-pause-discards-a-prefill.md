# A pause of over 1.35 s discards a prefill that cannot restart in time

**Found by** an independent tester of the gateway. A stream with 5 s of local prefill and a timeout of 9 s got a 503 after a pause
of 1.7 s, although staying would have ended at 7.1 s.

**Cause.** The gateway replaces a control connection that is silent for 1.35 s, and that ends every request without a first token.

**Not fixed,** and not attempted. The agent cancels such requests with their connection, so keeping one needs a way to attach it again.

**Test.** `LongPauseDiscardsAPrefillThatCannotRestartInTime` is an expected failure.
