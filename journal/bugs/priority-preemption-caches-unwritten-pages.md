# A preemption by priority left unwritten pages in the prefix cache

**Found by** a language model that compared the offers' assumptions with vLLM's scheduler.

**Symptoms.** With `--scheduling-policy priority` and a full cache, a preempted request resumed from pages that held the
state of earlier requests. The synthetic model failed with "wrong state" under the schedulers of vLLM 0.33 and 0.36. A real model
would report success. It was not run.

**Cause.** vLLM caches a page when it schedules the chunk that writes it. If a later request of the same step then needs a block, the
priority policy can preempt the scheduled one. vLLM removes that chunk from the step, and frees its pages with their hashes. The bug is
vLLM's, but the connector offers prefix hits, so such pages would reach other instances with valid checksums, in handoffs and histories.
Its limit on a prompt's share of a step also makes it more common that a request is scheduled behind a running prefill.

**Fix.** Before vLLM preempts a request, the connector evicts its pages beyond `num_computed_tokens` from the prefix cache.

**Test.** `test_chunk_that_a_higher_priority_removes_from_its_step_is_not_cached`. 150 random runs with small caches, about half of
them with priorities, had not produced the case.

**Cost.** One pass over a request's block ids for each preemption.
