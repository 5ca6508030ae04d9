# The loss of many decode workers blocked the gateway

**Found by** a language model that tested the release at its limits. With 785 streams of 100,000 tokens, killing 8 of 16 workers stopped the gateway's
event loop for 6 to 15 s. It lost every lease, and hundreds of streams paused for over 10 s.

**Cause.** The handlers of the closed connections started all moves without returning to the loop, and each move formatted the whole prompt twice.

**Fix.** Moves pass the `RecoveryQueue`, which starts about 260,000 prompt tokens in one pass of the loop. A resumed prompt is formatted once.

**Test.** `RecoveryQueueTest.LetsOtherTasksRunBetweenLongMoves`. In the tester's script, a new request now waits at most 0.2 s, no lease ends,
no stream falls back, and the longest pause is 1.6 s (one run).
