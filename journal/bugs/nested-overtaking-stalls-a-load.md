# Nested overtaking stalled a load without any fault

**Found by** a language model that tested the release. Four ever shorter cached turns left the load of a long prompt without payload for 1.7 s. Its worker
suspected the healthy pod, and prefilled locally for 18 to 43 s.

**Cause.** The bound on the payload gap considered two jobs. Any number could be started, and those that were due ran in queue order.

**Fix.** Due jobs run in the order of their deadlines, and a further job starts only if two steps of each started one fit into the gap.

A first version checked this when a job overtook another. The script still failed: the agent learns only later that a cached prefix has been published.

**Test.** `Prefill.NestedOvertakingLeavesNoStartedJobWithoutPayloadForLong`. In the tester's script the longest gap is 1.36 s.

**Cost.** With steps of 225 ms, a fifth nested prompt waits for one of the others, although its forecast said otherwise.
