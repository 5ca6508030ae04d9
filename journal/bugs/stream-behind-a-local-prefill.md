# A stream that began during a local prefill paused until its end

**Found by** a language model that tested the connector, as the cause of [a wrong answer](speculation-with-recurrent-layers.md).

**Symptoms.** A transferred request got its first token during another request's local prefill, and then no further one.

**Cause.** vLLM gives a step's tokens to running requests in the order of their start. The connector limited a prompt's
share only while some request waited for its first token.

**Fix.** It also leaves the tokens of every stream, up to half of a step.

**Test.** `test_stream_that_started_behind_a_local_prefill_misses_no_step`.

**Cost.** None for streams that precede the prompt, because they took those tokens already.
