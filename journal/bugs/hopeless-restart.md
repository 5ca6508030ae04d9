# A short outage failed responses that had enough slack

**Found by** a language model that tested the core cluster.

**How it showed.** A worker that was paused for 600 ms cost all its non-streaming requests their deadline. With
only one worker, all completed.

**Cause.** The gateway left a silent worker whenever another was available, even if a new start could not finish
in time.

**Fix.** A response stays if an idle instance's time for it exceeds what remains of its timeout.

**Test.** `DecodeLoss.ResponseStaysWithASilentInstanceIfANewStartWouldBeTooLate`.

**Cost.** We took that time for a lower bound, but [a handoff can be faster](restart-estimate-ignores-handoff.md).
