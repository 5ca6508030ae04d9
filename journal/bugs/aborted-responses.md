# An aborted `/v1/responses` request looked complete

**Found by** a language model that tested the vLLM fleet.

**How it showed.** After SIGTERM to a decode instance, its responses had status `completed` and about 125 of 900
tokens.

**Cause.** The gateway knew an abort by the status `cancelled`, which vLLM sets only for Harmony models.

**Fix.** A completed response counts only with the connector's `kv_transfer_params`, which vLLM returns only if
its scheduler ends the generation. Otherwise the request starts again, or its stream ends with an error. The
agent's report was no better evidence, because it too sees a stop string as an abort.

**Test.** `Routes.CompletedResponseThatTheSchedulerDidNotEndIsAnAbort`.

**Cost.** `stop`, vLLM's extension of this route, gets 400.
