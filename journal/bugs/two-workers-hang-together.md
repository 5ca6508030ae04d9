# A stream stayed on the second of two workers that hung together

**Found by** a language model that tested the core: 1 of 90 streams failed beside healthy workers.

**Cause.** A request moves only once for a stall, because it may be the cause. The second worker had not reported its own yet.

**Fix.** A stall that is reported within 900 ms of the dispatch began before it, and does not count. The step age in the
agent's load seemed the better evidence, but it describes the device's prefill steps.

**Test.** `DecodeLoss.RequestAlwaysLeavesAStallThatBeganBeforeItsDispatch` failed before the fix. The tester's script now
completes 90 of 90.

**Cost.** None.
