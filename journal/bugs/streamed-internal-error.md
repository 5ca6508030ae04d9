# A streamed request that every engine failed got a retryable 503

**Found by** a language model that tested the vLLM fixes.

**How it showed.** With `top_k` = 2^70, streamed requests got `no_decode_worker` from a healthy fleet. Others got vLLM's 500.

**Cause.** For a stream, vLLM sends status 200 and then the error as an event. The gateway took that for the loss of the instance.

**Fix.** If the client has no output yet, a stream that ends after such an event is handled as a response with status 500.

**Tests.** `ErrorEvent.*`. In the tester's script, 12 of 12 streamed requests get 500, and no instance is degraded.

**Cost.** If the stream stays open after the event, the request moves after 1.5 s instead of at once.

`/v1/responses` needed [another fix](closed-responses-stream.md).
