# An idle prefill worker that hung before the forward pass reported no stall

**Found by** a language model that tested the connector.

**Symptoms.** A logits processor blocked while vLLM prepared the first step after idle time. There was no `engine_stall`,
and another request waited 14 s, until the hang ended.

**Cause.** The worker declared pending work when vLLM bound the connector's metadata, just before the forward pass.

**Fix.** A wrapper around the model runner's `execute_model` declares it first. Warm-up and dummy steps never reach the connector,
so nothing would clear their pending work; the wrapper skips them, because they have no connector metadata.

**Rejected.** The first fix used `handle_preemptions`. The second model runner calls that after the preparation, except on a GPU
in vLLM 0.36. The engine core knows of the step, but not of its layers, so it would take a long step for a stall.

**Tests.** `test_worker_that_hangs_before_it_calls_the_connector_shows_a_stall` and `test_dummy_step_is_no_pending_work`.

**Cost.** On an idle instance, as on a busy one, reading an adapter for over 1.5 s now counts as a stall.
