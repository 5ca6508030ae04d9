# `check` let the kill of an idle worker excuse another worker's missing events

**Found by** a language model that tested the tools. With a restart of a drained `decode/1` 0.5 s after the traffic, a record
without any request event of `decode/0` passed. Without the restart it had 40 violations.

**Cause.** `missing_event` accepted a fault of any node of the role, if that node wrote no later event. An idle node never
does. The window had been 250 ms, and [the allowance for late writers](late-writer-of-killed-node.md) made it 2 s.
A pause excused events too, although the process writes them when it resumes.

**Fix.** Only a node that had the request counts: the gateway of its `request` event or URL, and the workers of its `dispatch`
events. If the gateway may have lost those too, every worker counts. A pause counts only if a kill or the run's end comes
during it or within 2 s after it.

**Tests.** `LostEventTest.KillOfAnother*` and `PauseExcusesEventsOnlyIfTheProcessMayNotHaveRunAgain`.
The tester's record has its 40 violations again. **Cost.** None.
