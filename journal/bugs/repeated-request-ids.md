# A retry could stop an engine that does not randomize request ids

**Found by** a language model that tested the connector, as a lead from reading.

**Symptoms.** With `VLLM_DISABLE_REQUEST_ID_RANDOMIZATION`, vLLM's scheduler fails the assertion "duplicate request
id" if a request arrives while another has its id. A gateway sends each attempt with the client's id, and an aborted
request keeps its id until its load has ended. So a retry on the same instance is enough. This was read, not run.

**Fix.** The connector refuses that setting at start-up. vLLM has deprecated it. Ids of our own for each attempt would
not cover other routers, and would change the `id` of responses.

**Test.** `test_request_ids_without_randomization_are_refused`.

**Cost.** Such an instance must unset the variable.
