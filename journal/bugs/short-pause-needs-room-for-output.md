# A short pause moved a request to a worker that had room only for its prompt

**Found by** a language model that tested the core. The other worker refused the request, which restarted on the first one and missed its deadline.

**Cause.** The gateway compared the free tokens with the prompt, but the agent also needs room for `max_tokens`.

**Fix.** During the first second of a silence, the other instance must have room for both.

**Test.** `RestartDeadline.NeedsRoomForTheOutputDuringAShortPause`. The tester's script completes at 10.6 s (one run).

**Regression.** The first version counted all of `max_tokens`, of which vLLM's connector reserves only a typical response's length. An independent tester of
that version saw 6 of 6 requests with `max_tokens` 4000 stay on a lost instance until their timeout of 1.6 s; before it, 4 of 6 completed. The agent now reports the
output tokens that its admission needs (`RestartDeadline.NeedsNoRoomForOutputThatTheEngineDoesNotReserve`, `Decode.ReportsTheMemoryThatAnArrivalNeedsBeyondItsPrompt`).

**Cost.** One more field in the agent's arrival report. It understates the need if the prompt shares pages with a running request.
