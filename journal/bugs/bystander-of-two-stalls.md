# Harmless requests waited 60 s on a second hung engine, and failed (partly fixed)

**Found by** a language model that tested the vLLM fleet. One request hung two engines, or two engines were paused in turn. Harmless requests
that had moved from the first to the second got `generation_failed` after 60 s, beside an idle instance.

**Cause.** A request moved only once for a stall, because it may be the cause. Nothing told a bystander from the cause.

**Fix.** The cause stalls each engine at the same token, and so at a similar time after its first token. If the two run times differ by
over 500 ms and a factor of 1.5, the request moves again after 5 s, or after 1 s if it has a timeout. It stays at its third failure.

**Tests.** `RepeatedStall.*`. With vLLM and a request that hangs engines, two of the three harmless requests that met both hangs
completed (one run). With two paused engines, 27 of 27 completed in three runs, in each of which the second stall preceded the first token.

**Cost.** A request that stalls engines at varying points can stall three instead of two.

**What remains.** The third harmless request had started 0.4 s before the cause, so its run times were similar
(`BystanderOfTwoStallsAtSimilarRunTimesStaysOnTheSecondInstance`). We rejected a move of such requests after their 60 s: the cause
would move with them and hang a third engine, and they would fail all the same.

**Regression.** An independent tester of this fix saw a request leave its second stall for a worker whose cache was full, restart on the stalled one, and miss its timeout.
The second move now needs an instance with room (`RepeatedStall.BystanderLeavesTheSecondInstanceOnlyForOneWithRoom`), and the script completes at 20.6 s (one run).
