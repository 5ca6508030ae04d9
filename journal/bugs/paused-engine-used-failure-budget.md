# The error event of a paused engine counted as a failed attempt

**Found by** a language model that tested on vLLM. A rolling `/pause?mode=abort` of two decode instances failed 3 of 12 streams.

**Cause.** Status 503 does not count in `max_failed_attempts`. But a stream already has status 200, so vLLM sends that error as an
event, which counted. After two aborts, one dispatch to an instance that was still paused ended the request.

**Fix.** An error event with code 503, or of type `overloaded_error`, counts like a lost connection: as a crash only if an
outage follows, and always towards the limit of ten attempts. The first fix did not count it at all, so a stream that every engine
aborts could have moved without end. The second let the request return to the paused instance, whose agent admits it, and so
cancel its queued attempt elsewhere. That instance now stays excluded while another attempt is not hung.

**Tests.** `HedgedStream.OutlastsMoreErrorEventsOfPausedEnginesThanItsBudgetOfFailures` and `HedgedStream.FailsIfTenAttemptsAreAborted`.
For the exclusion, `StaysInAQueueInsteadOfReturningToAPausedEngine` and `ReturnsToAnEngineThatHasAbortedItIfTheOtherIsSilent`.

**Cost.** A stream that every engine aborts gets ten attempts instead of three. They lasted about 3 s, so a longer
pause of all instances still ended it.

**On vLLM,** the second fix failed 1 of 24 streams under rolling pauses of 4 s, and the last one none of 48.

**The root cause** was that only an attempt showed the pause. The agent now publishes it, and the instance is unavailable until it resumes.
A stream then waits without attempts, under the idle timeout of 60 s. The other option bounded the attempts by time instead of by count.
It needed no new field, but would have started a prefill every 300 ms for each stream. The rules above remain for older agents.
