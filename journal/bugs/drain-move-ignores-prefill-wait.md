# A request that had waited for prefill stayed on a draining worker

**Found by** a language model that tested the core cluster.

**How it showed.** A non-streaming request of 29 s got its first token after 2.4 s. Its worker exited after 30 s, and it got 503.

**Cause.** The gateway predicted the request's end from its dispatch, as on an idle fleet.

**Fix.** It also predicts the end from the first token and the agent's decode time, and takes the later one.

**Test.** `DrainingInstance.LosesAResponseThatHasWaitedTooLongForItsPrefill`. The tester's request now completes after 32 s (one run).

**Cost.** None was seen.
