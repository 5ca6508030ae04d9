# The error event of a paused engine counted as a failed attempt

**Found by** an independent tester on vLLM. A rolling `/pause?mode=abort` of two decode instances failed 3 of 12 streams.

**Cause.** Status 503 does not count in `max_failed_attempts`. But a stream already has status 200, so vLLM sends that error as an
event, which counted. After two aborts, one dispatch to an instance that was still paused ended the request.

**Fix.** An error event with code 503, or of type `overloaded_error`, is classified like that status.

**Test.** `HedgedStream.OutlastsMoreErrorEventsOfPausedEnginesThanItsBudgetOfFailures`. The fix has not run on vLLM.

**Cost.** None. Three aborts of one stream, without 1 s of output between them, still end it.
