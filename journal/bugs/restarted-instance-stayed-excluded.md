# A request did not return to a restarted instance

**Found by** the simulator, in 1 of 12,000 seeds. A request's first instance lost power, and its second attempt was lost in a restart
of the only other one. The request then waited for the silent attempt.

**Cause.** Beside a live attempt, every instance that had failed the request stayed excluded, even after a restart.

**Fix.** `FailureHistory::has_lasting_failure` excludes only an instance that has given an error or stalled, and has not restarted since.

**Test.** `SecondAttempt.ReturnsToAnInstanceThatHasLostItWhileTheFirstIsSilent`.

**Cost.** None.
