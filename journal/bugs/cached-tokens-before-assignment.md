# cached_tokens counted the work of an attempt without an assignment

**Found by** a language model that tested the gateway. New prompts that left a paused decode instance reported 576 of 600
tokens as cached.

**Cause.** The gateway recorded an attempt's prefix hit only after an assignment. A prefill instance computes without
one, and the next attempt hit what it had computed.

**Fix.** The hit is also recorded once the prefill instance has reported the request.

**Test.** `MovedStream.CountsNoTokenAsCachedThatWasComputedBeforeAnAssignment` failed before the fix.

**Cost.** None.
