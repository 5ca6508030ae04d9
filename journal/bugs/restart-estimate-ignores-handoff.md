# A request stayed on a cut-off worker although a restart was in time

**Found by** a language model that tested the core cluster, as a regression of [an earlier fix](hopeless-restart.md).

**How it showed.** With a prefix cache or striping, a non-streaming request with a long prompt failed at its deadline beside an idle worker.
After a kill at the same moment, it completed.

**Cause.** The gateway took the time with local prefill as the lower bound of a restart, but such a handoff is much faster.

**Fix.** A restart is too late only if the best handoff's predicted time misses the deadline too. That also applies to leaving a drain.

**Test.** `HungInstance.LosesAResponseThatOnlyAHandoffCanRestartInTime`. The tester's request completes in both modes (one run each).

**Cost.** If that prediction is too short, the request leaves an instance that might have recovered.
