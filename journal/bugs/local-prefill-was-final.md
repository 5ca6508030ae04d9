# A request that waited for local prefill never returned to an idle pod

**Found by** a language model that tested the release at its limits. After a gateway's pause of 7 s, 6 to 8 of 48 accepted long prompts failed 75 s
later, beside 64 idle ranks. One long prompt also failed when two lost hosts sent their fallbacks to one worker.

**Cause.** After a fallback, nothing selected a prefill instance again. The only exit was a device that had slowed down.

**Fix.** A decode agent's poll answer states when each local prefill would end. If a handoff to another worker would end in four fifths of that time,
less 1 s, the attempt is `backlogged` and gets a second one, within the recovery budget. The first keeps its reservation, so the request loses no guarantee.

The forecast assumes an undisturbed device. A first version used the present speed, and failed 9 accepted requests in
`BurstOnSharedCpus.FailsNoAcceptedRequestFromAColdStart`: pods that looked idle shared the slow CPU.
It also started at once, and so returned to a frozen pod before the trackers had judged it. It now waits for 1 s
(`Recovery.LocalPrefillDoesNotReturnToThePodThatHasJustFailed`).

Turning the waiting request back into a load on its own worker would need no second instance. It was not built, because every engine would have to
take back a prefill that it has queued.

**Tests.** `Recovery.BacklogOfLocalPrefillsReturnsToThePodsAfterAPauseOfTheGateway` and `Recovery.LongPromptsFinishInTimeAfterSeveralHostsFailAtOnce`.
In the tester's script, 48 of 48 complete, within 15 s.

**Cost.** The request holds memory on two workers until one has its first token. A fleet with one decode worker, or without room on another, still waits
(`KnownIssueOfMoves.LocalBacklogOfAnOnlyWorkerDoesNotReturnToThePods`). Decode agents of the previous release state no forecast.
