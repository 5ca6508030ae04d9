# A body's `request_id` was ignored

**Found by** a language model that tested the vLLM gateway: the response's `id` was random.

**Cause.** The gateway always sent its own `X-Request-Id`, which vLLM prefers.

**Fix.** Without the client's header, the engine gets the body's id. The gateway's events keep the generated one.

**Test.** `RequestBody.RequestIdAppliesUnlessTheClientSendsTheHeader` failed before the fix. Real vLLM now gives equal ids.

**Cost.** None.
