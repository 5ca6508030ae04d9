# A stream of /v1/responses that every engine failed got a retryable 503

**Found by** the fixer of [the same problem on the other routes](streamed-internal-error.md).

**How it showed.** With `top_k` = 2^70, 8 of 8 streamed requests got `no_decode_worker` from a healthy fleet. Without streaming they got 500.

**Cause.** On this route vLLM sends no error event. It closes the connection, which the gateway took for the loss of the instance.

**Fix.** If the client has no output and the agent is still connected, such a stream stands for status 500. It reaches the client as `engine_error`
under the usual conditions: every instance that was asked has done the same, its agent lacks the request, and `/health` passes.

**Tests.** `ClosedStream.*`. With vLLM, 8 of 8 now get 500.

**Cost.** The runtime does not tell a close from a reset, so a request whose API connection alone is reset on every instance gets 500 too.
It has as many attempts as before. The error's text is only in the engine's log, because vLLM does not send it.

**Regression.** An independent tester of this fix reset the API connections of an only decode instance, and 5 valid requests got a final 500 in 20 s.
A closed stream that is the request's first failure now leads to one more attempt (`ClosedStream.OfTheOnlyInstanceIsSentOnceMoreBeforeStatus500`).
A request whose connection is reset in two attempts in a row can still get 500.

**Replaced.** The instance now [sends an error event](../aborts-fail-in-the-instance.md) on this route. So a closed stream is a reset again, and
the rule and its regression are gone.
