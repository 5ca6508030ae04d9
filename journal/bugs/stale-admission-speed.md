# Admission used a stale speed after a sudden slowdown

**Found by** a language model that investigated intermittent test failures.

**How it showed.** With busy loops on every CPU and a third of the time taken away, requests of the first 630 ms were accepted and
then got 503. In the simulator, with decode workers 30 times slower from one moment on, one accepted request failed in three of four
phases of the probe timer.

**Causes.**

- A worker whose requests all used handoffs measured its device once a second, and a running step never counted.
- A rescue by the gateway did not count as an abandoned handoff. So the worker went on reserving for the loss of only one host, while
  all hosts were slow.
- A fallback's expected end included the margin, and that of a new local prefill did not. So later requests overtook fallbacks.

**Fix.** The worker probes its device when a handoff is late and a slowdown could make a fallback miss its deadline. A running step
counts once the step before it was late. While a single late step may be either a stall or a slowdown, the agent defers for up to
750 ms the admissions that depend on the answer. It never defers a request that would be its only reservation. The other two
causes are one line each.

**Test.** `SuddenSlowdown.*` in `tests/unit/serving/device_stall_test.cpp`. `test_starved_cpus.py` passed 4 of 4 runs with CPU time taken
away both before and after this change, so it does not show this bug in the rewritten code.

**Cost.** At most five probes a second while handoffs are late, and the deferral.

**What remains.** A request that was admitted before the slowdown could be measured can still be late. A vLLM instance has no probe.
A cold burst on workers that share a few CPUs still fails accepted requests, because each admission slows the other workers. That was
equally frequent before this change, and without the new probes. See [the later fix](cold-burst-on-shared-cpus.md).

**What failed.** Probing every 200 ms whenever a load was open took time from the ranks on shared CPUs, and caused refusals at 96% load.
