# Valid requests got the 500 of a dying last decode instance

**Found by** two language models that tested the gateway and vLLM.

**How it showed.** The only decode instance raised an exception. Valid requests that arrived just after it got vLLM's 500 instead of a retryable 503.

**Cause.** The gateway took the agent's answer to a poll as proof that the engine was alive. The agent answers for up to 0.4 s after
the API server has begun to fail every request.

**Fix.** Before it relays a 500, the gateway also asks that API server's `/health`, which reports a dead engine.

**Test.** `ErrorClass.InternalErrorOfADeadEngineIsRetryableWhileItsAgentAnswers`.

**Cost.** One more round trip for each relayed 500.
