# A moved stream that waited for room had no timeout

**Found by** a language model that tested the release. A stream with a timeout of 10 s got neither a token nor an error for 79 s.

**Cause.** Each tick counted a queued attempt as work, so neither the deadline nor the limit of 60 s could end a response that had begun.

**Fix.** A queued attempt counts as idle. These timers now end each state:

| State | Ends at |
|---|---|
| Held, or waiting for another request's prefix | half of the time to the deadline |
| Any later state, before the response has begun | the deadline |
| Begun, and without an attempt, waiting for the budget, dispatched, queued, silent or stalled | 60 s; or the client's deadline, once it has been idle for 350 ms |
| Begun, and in a prefill or a load | the stall timers of that work. A queue for a device is finite, and is not cut |
| Generating | the engine's stall timer, or 1.5 s without tokens if the stream has token ids |

**Tests.** `HedgedStream.FailsAfterAMinuteInAQueue` and `HedgedStreamWithTimeout.FailsByItsDeadlineInAQueue`.
`SecondAttempt.ThatHasToQueueHoldsNoPrefill` waited for two minutes in a queue, and now waits for 59 s.

**Cost.** A stream that would have got room after more than 60 s now fails with a retryable error.
