# One oversized chat blocked two decode instances

**Found by** a language model that tested clients. A chat of 850,000 messages occupies an API server for about 15 s. With one
prefill and two decode instances, 26 of 139 other requests got 429 in four rounds, and some waited 14 s.

**Cause.** The request moved after 1.5 s without an arrival, whatever its size, and then occupied the next API server too.

**Fix.** That timeout now includes the time for tokenization that the earlier rescue already allowed.

**Test.** `DecodeLoss.LongPromptMovesOnlyAfterTheTimeForItsTokenization` failed before the fix. With real vLLM, 62 of 62
other requests in two rounds now succeed within 0.9 s.

**Cost.** A request leaves a hung API server later, by a sixteenth of its prefill time.
