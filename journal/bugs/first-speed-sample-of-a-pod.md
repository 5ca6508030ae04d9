# A pod stayed degraded after a delay in its first speed sample

**Found by** the simulator's history scenarios with engines that act like vLLM, in 2 of 20,000 seeds. It needs no history.

**Cause.** Such an engine states no speed, so its first measured step sets it. If that step includes a compilation or a
retransmission between ranks, the pod seems many times slower. The gateway moves each trial away at its arrival, and short trials
add too little work to correct the figure. The pod served no transfer for 20 s after the last fault.

**Fix.** A decode agent already drops a single sample that is far from the fleet's speed. The prefill agent now does so too,
and gateways send it that speed.

**Tests.** `Prefill.CompilationInItsOnlySpeedSampleIsForgotten`, and both seeds in `Simulation.RegressionSeedsPass`.
It was not tried on real vLLM.
