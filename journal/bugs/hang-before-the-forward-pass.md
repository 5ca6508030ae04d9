# An idle prefill worker that hung before the forward pass reported no stall

**Found by** an independent tester of the connector.

**Symptoms.** A logits processor blocked while vLLM prepared the first step after idle time. There was no `engine_stall`,
and another request waited 14 s, until the hang ended.

**Cause.** The worker declared pending work when vLLM bound the connector's metadata, just before the forward pass.

**Fix.** It also does so in `handle_preemptions`, which vLLM's first model runner calls before it prepares the inputs.

**Open.** The second model runner makes both calls after that preparation. The engine core knows of the step, but not of
its layers, so it would take a long step for a stall. A wrapper around `execute_model` would also see warm-up and dummy
steps, after which nothing clears the pending work, and that runner does not run on a CPU, so it could not be tested.

**Tests.** `test_worker_that_hangs_while_it_prepares_a_step_shows_a_stall`. On real vLLM, the instance was excluded
after 1.6 s, and all 30 requests completed within 0.11 s. The open case is an expected failure beside that test.

**Cost.** On an idle instance, as on a busy one, reading an adapter for over 1.5 s now counts as a stall.
