# A drain froze a healthy stream for its successor's whole prefill

**Found by** a language model that tested the fleet: with a handoff of 2.2 s, a stream paused for 2.3 s. In the simulator's history
seed 314569, such a pause made a stream miss a deadline that its draining worker would have met.

**Cause.** A handover required only a short wait before the prefill. It ignored the prefill and the transfer, and nothing bounded
the time for which the old output was held back.

**Fix.** The table of `select_action` has a row for a stream that may still end on its draining instance. It needs an alternative
whose first token is due within 500 ms. The successor is cancelled once its agent's estimate or the elapsed time exceeds 750 ms from
its arrival, and that figure bounds the next estimate. In the last third of the drain, the earlier row applies.
History seed 500264 then showed that even a handover of 270 ms can use up a deadline's slack. So a stream whose deadline precedes
the exit does not retire at all.

**Tests.** `SelectAction.StreamThatCanStayAcceptsOnlyAShortHandover`, and three of `HedgedStream`:
`StaysOnADrainingInstanceIfItsSuccessorPredictsALongPrefill`, `WaitsOnceAndBrieflyForASuccessorThatIsSlowerThanPredicted` and
`MakesALongHandoverOnlyNearTheEndOfTheDrain`. For the deadline, `HedgedStreamWithTimeout.StaysOnADrainingInstanceThatExitsAfterItsDeadline`.
The tester's script now gives a gap of 850 ms, in one run, and the stream ends when it would without a drain.

**Cost.** A worker with long streams of long prompts uses at least 20 s of its 30 s drain. A stream without such a deadline that would have ended in the
last third still pauses for its whole prefill, because the gateway does not know a stream's remaining length.
