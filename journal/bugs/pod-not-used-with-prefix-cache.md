# `check` expected cached conversations on a recovered pod

**Found by** a language model that tested the operator's tools. With `prefix_cache_tokens`, few conversations and one short kill,
6 of 8 correct runs failed with `pod_not_used`.

**Cause.** The rule counted every admission as a random choice among the pods. A planned local prefill uses no pod, and a
cached prompt goes to the pod that has its prefix.

**Fix.** Neither counts, nor does a fallback on a worker with a fault of its own. Events do not record hits, so with a prefix
cache only a prefill of the full duration counts. Counting only completed transfers would pass a cluster that never transfers again.

**Tests.** `PrefixCacheHitsAreNotExpectedOnARecoveredPod` and `FallbackCountsUnlessItWasPlannedOrItsWorkerHadAFault`.

**Cost.** If all prompts share a prefix, the rule is not exercised. `pod_not_readmitted` still is.
