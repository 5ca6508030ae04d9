# With speculation on a CPU, a request with `top_k` crashed vLLM 0.33

**Found by** the differential test, on its plain instance and then in tests/connector.

**Symptoms.** One request with `top_k` and without `top_p` stopped the engine. Its further attempts would stop other instances.

**Cause.** The rejection sampler also runs in a step without proposals, on zero rows. Without Triton, it takes the maximum of their `top_k`.

**Fix.** On a CPU, the connector skips that function for zero rows.

**Test.** The feature `top_k` in each test of tests/connector/test_batch_rows.py with speculation.

**Cost.** None.
