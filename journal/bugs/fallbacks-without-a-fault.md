# Handoffs fall back without a fault, on busy CPUs or a lossy network (open)

**Found by** [the benchmarks](../../docs/benchmarks.md): 0.4% of the handoffs, against a target of 0.1%. Such a request completes, but its prefill is repeated.

**Cause.** A handoff that has lost about 250 ms is rescued. Two retransmissions, or a burst of other programs, lose as much as the start of a fault does.

**No fix was tried.** A higher tolerance would delay every real rescue by as much; see [the timeouts](../timeouts.md).

**Tests.** `KnownIssueOfRescues.*` are expected failures. In the simulator, 2% loss on all pods' links rescues 11 of 500 handoffs as `slow`.
