# One engine crash counted as three

**Found by** a language model that tested the vLLM integration.

**How it showed.** After one exception in the only decode instance, harmless requests failed within 0.2 s instead of waiting for its restart.

**Cause.** The dying instance failed several dispatches of each request, and its one outage then confirmed each of them as a crash.

**Fix.** Failures that the same outage of the same instance confirms count once, and are no repeated crash.

**Test.** `CrashingRequest.BystanderCountsTheErrorsOfOneDyingInstanceAsOneCrash`. The tester's script was not rerun.

**Cost.** None is known. The limits for an instance that stays up still apply: ten errors, or three after the request's arrival.
