# The last instance's shutdown gave clients a final 500

**Found by** a language model that tested the fix that relays an error on which all engines agree.

**Symptoms.** In the 5 s after SIGTERM to all idle decode instances, 25 of 40 chats got vLLM's 500 instead of a retryable 503.

**Cause.** vLLM's API server answers 500 while it shuts down. With no other instance to ask, the gateway took that
for the request's own error.

**Fix.** It relays no 500 of an instance that drains. Queries such as `/tokenize` get a 503 too.

**Tests.** `ErrorClass.InternalErrorOfTheLastInstanceIsRetryableIfItDrains` and `InternalErrorOfAQuery*`.

**Cost.** None.
