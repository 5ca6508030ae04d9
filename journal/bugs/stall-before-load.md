# `check` missed a handoff that stalled before its load

**Found by** a language model that tested the operator's tools. With `--liveness connection` and a partition of 10 s,
41 of 64 requests waited over 2.5 s for their handoff, and `check` exited with 0.

**Cause.** Every stall rule began at `transfer_start`. In 0.3.0 the tester's partition, between pod and worker, comes
after that event and is caught. One between pod and gateway, or a paused pod, still holds the request before it.

**Fix.** `stall_before_load` bounds the time from a `dispatch` to its load, a fallback or the next dispatch, while a fault
blocks the rank. Without a fault there is no bound, because vLLM takes in a request only between steps.
The same record now has 41 violations. Six runs of 50 s with random faults, three of them with 35% of the CPU time taken, had none.

**Tests.** `StallBeforeLoadTest.*`. **Cost.** A decode instance that needs over 2 s to take in a request during such a fault is reported too.
