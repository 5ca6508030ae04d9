# A slow grammar compilation counted as a deadlock

**Found by** a language model that tested the connector, with real engines and a JSON schema of 60 patterns.

**Symptom.** On an idle decode instance, the request lost its handoff after 1.5 s and was computed locally.

**Cause.** The timeout of [block-deadlocks.md](block-deadlocks.md) counted every handoff without blocks, but vLLM
allocates none until the grammar is compiled.

**Fix.** The time does not count while the grammar is missing. The request's status was rejected as the criterion:
vLLM updates none behind a request that does not fit, so a real deadlock would not have ended.

**Tests.** `test_handoff_keeps_its_ticket_while_its_grammar_compiles` and
`test_deadlock_ends_although_vllm_has_not_seen_a_compiled_grammar` in `tests/connector/test_deadlock_timeout.py`.

**Cost.** The prefill instance holds the blocks during the compilation.
