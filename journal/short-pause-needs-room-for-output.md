# A short pause moved a request to a worker that had room only for its prompt

**Found by** an independent tester of the core. The other worker refused the request, which restarted on the first one and missed its deadline.

**Cause.** The gateway compared the free tokens with the prompt, but the agent also needs room for `max_tokens`.

**Fix.** During the first second of a silence, the other instance must have room for both.

**Test.** `RestartDeadline.NeedsRoomForTheOutputDuringAShortPause`. The tester's script completes at 10.6 s (one run).

**Cost.** vLLM reserves no room for the output, so a request with a large `max_tokens` can wait that second needlessly.
