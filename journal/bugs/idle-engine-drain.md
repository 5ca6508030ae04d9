# An idle vLLM instance did not announce its drain

**Found by** a language model that tested operations, on real engines.

**Symptoms.** After SIGTERM to three of four idle decode instances, up to 26 of 40 chats failed.

**Cause.** The connector looked for a shutdown only in a step, and an idle engine exits without one. Its agent stayed
available for the 5 s in which vLLM waits for its workers, while the API server answered 500.

**Fix.** It also looks when vLLM asks whether the connector has work, which the engine does before it exits.

**Test.** `test_idle_engine_reports_its_drain_without_a_step`.

**Cost.** None.
