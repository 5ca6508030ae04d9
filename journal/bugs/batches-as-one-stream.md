# Streamed batches were admitted beyond what a gateway can relay

**Found by** a language model that tested the core cluster.

**Symptoms.** 300 streamed batches of 128 prompts were all admitted on two workers. About 230 of them then failed,
and so did half of 40 ordinary requests.

**Cause.** A batch counted as one of `max_streams`. The workers produced more events than the gateway's thread could
parse, so a shared connection reached its output limit and closed.

**Fix.** Each prompt counts as a stream, as it does in vLLM. An idle worker takes any batch.

**Tests.** `BatchAdmission.*`.

**Cost.** Such batches get 429 sooner. The multiplexed protocol still has no flow control, so a single gateway in
front of many full workers could fall behind in the same way. That was not tried.
