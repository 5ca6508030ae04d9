# A cached turn behind a second attempt fell back as stalled

**Found in** [the agents' fleet](../where-the-time-goes.md): a handoff sent its cached prefix, and then nothing for 1.7 s.

**Cause.** After its first byte a load needs payload every 1.7 s, so the agent gives an overtaken prompt a chunk after 400 ms.
The fake engine publishes a cached prefix in steps that it does not report, so that time never started.

**Fix.** The engine calls `record_cached_chunk`. The 400 ms were also compared with the time at which a step is queued, two
steps before it ends, so steps of 570 ms caused the same stall. A prompt now goes first if one more step of another would
leave it 1.5 s without a chunk.

**Wrong guess.** Adding the open steps to the 400 ms also works, but interrupts second attempts more often. With steps of
300 ms, one of 3,000 tokens then took 4.3 s, against 4.0 s with the present rule.

**Very long steps.** Two steps of over 850 ms each exceed the bound in any order. So a prompt that has started is now
overtaken only by one whose step fits into 1.5 s together with its own. Longer ones wait for its end, and their forecast says so.

**Tests.** `CachedTurn.DoesNotStallBehindASecondAttempt`, of which two cases fail without the fix, and three tests of `Prefill`.
