# `check` excused any failure after a fault of the request's worker

**Found by** a language model that reviewed the checker, by reading. A gateway that never moved a request would have passed.

**Cause.** `accepted_request_failed` asked only whether one of the request's workers had a fault.

**Fix.** `missing_failover` reports such a failure if another worker had no fault, did not refuse the request, and was idle
or had admitted a request in the last 2 s. The gateway must also have given up before the deadline, after fewer than three
faulted workers, or have left the request for 2 s on a worker that was certainly lost. A worker that a gateway lost to a
pause of its CPU is no alternative. Six runs of 50 s with random faults and short deadlines had no such violation.

**What it cannot see.** Whether a request that moved and then missed its deadline could have been faster, and whether a vLLM
stream had the proof that it needs to move.

**Tests.** `FailoverTest.*`. `RequiresExemptFailureToBeRetryable` now kills both workers. **Cost.** None.
