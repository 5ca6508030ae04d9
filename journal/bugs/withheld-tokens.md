# The gateway withheld the tokens of a working instance for a whole prefill

**Found by** language models that tested the release. Two pauses of 0.6 s froze a stream for 17 to 22 s. In the last third of a drain a stream paused
likewise, and the exit then cancelled the successor, so the prompt was prefilled a third time.

**Cause.** Two rules forced a stream to leave: its second hang, and the last third of a drain. Each event of the old instance would have outdated the
successor, so the gateway held them back without a limit. At the exit it relayed them, which outdated the successor after all.

**Fix.** Both rules are deleted. Output is held only for a handover from a draining instance, for at most 750 ms from the successor's start. That bound
used to begin at the successor's arrival and end at its first token. If the connection ends meanwhile, the held events are dropped.

A first version also kept a moved stream on an instance that began to drain during its prefill, until the exit. A tester found that. Such an attempt now
counts as `draining` (`Recovery.MovedStreamLeavesAWorkerThatDrainsDuringItsPrefill`).

**Tests.** `Recovery.TwoPausesOfAWorkerCostOnlyTheirOwnLength`, `Recovery.StreamThatEndsLateInADrainDoesNotPause`, and four of `HedgedStream`:
`DeliversEachTokenOfAnInstanceThatResumesFromRepeatedPauses`, `StaysUntilTheExitOfADrainingInstanceIfItsHandoverWouldBeLong`,
`WaitsBrieflyForASuccessorThatHasAFirstTokenButNoOutput` and `KeepsItsSuccessorIfTheDrainingInstanceExitsDuringTheHandover`.
The first two replace tests that asserted the withholding. The testers' scripts now give a gap of 644 ms, and two prefills.

**Cost.** A stream stays on an instance that pauses repeatedly, unless a second attempt wins one of the pauses. Streams with a long prefill move together
at the exit of a draining instance, so they can queue behind each other. vLLM ends a stream with an error event at its exit, which still outdates a
handover of under 750 ms.
