# A forwarded stream that was cut looked complete

**Found by** a language model that tested the vLLM fleet.

**How it showed.** Behind the router proxy, Anthropic's client returned two thirds of a message without an
exception when the decode instance was killed.

**Cause.** The gateway ended a broken stream with an unnamed error event and a regular last chunk. That client
skips unnamed events.

**Fix.** The connection closes without the last chunk, which is an error in every event format. The error event
still precedes it.

**Test.** `Routes.ForwardedStreamRunsForAsLongAsItsInstanceAnswersPolls`, which had required the regular end.

**Cost.** The client needs a new connection.
