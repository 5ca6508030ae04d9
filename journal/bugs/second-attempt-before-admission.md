# `check` failed a request that was rescued before its admission

**Found by** a run with random faults and 35% of the CPU time taken: `admit has no dispatch event`, for attempt 10,001.

**Cause.** If a handoff is rescued before a worker has admitted the request, `admit` and `refuse` can carry the second
attempt's number, while `dispatch` keeps the first one.

**Fix.** The rule looks for the dispatch from which that number derives.

**Test.** `FindsTheDispatchOfASecondAttemptThatPrecededTheAdmission`. **Cost.** None.
