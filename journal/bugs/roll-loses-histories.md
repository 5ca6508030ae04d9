# A planned roll computed long histories again

**Found by** a language model that read the gateway's pacing of copies, and then by the slowest turns of `large_agents`. At a sixteenth of that size,
with engines that take no request while they drain, 175 of 7,900 turns computed their history again, and a stream paused for 69 s.

**Cause.** The gateway dropped the prompt of a stream from its 256 MiB while the stream still ran, so the loss of its prefill instance led to no copy.
The decode instance offered the history only to a new request. vLLM rejects that during a drain, and its estimated time kept long streams from moving
until the drain's timeout. On real links, each gateway also copied only one history in 1.6 s.

**Fix.** A running request is a source, the prompts of open requests are always kept, and copies are paced for each source.
[planned-rolls.md](../planned-rolls.md) has the design and the measurements.

**Tests.** Four of `PlannedRoll` fail without the fix: `StreamLoadsItsHistoryFromTheWorkerThatItLeaves`, `StreamThatEndsOnItsDrainingWorkerLeavesACopy`,
`HistoryOutlastsTheDrainOfBothHoldersRightAfterItsTurn` and `OnlyTheLatestTurnOfAChatGetsACopy`. For vLLM,
`test_draining_instance_offers_the_history_of_a_running_stream`. No test covers the pacing.

The two system tests in which a turn loads from a draining instance raced with a copy, which now comes first. They restart the gateway before the drain.

**Cost.** In that roll, 35% of the turns cause a copy instead of 13%. A fake decode worker keeps 4 bytes for each prompt token of its streams.

**Still open.** A restarted gateway forgets its idle conversations: `PlannedRoll.RestartedGatewayCopiesNoIdleHistory`.
