# Greedy answers differed on an instance with n-gram speculation

**Found by** a language model that tested the connector: under faults, 16 of 245 greedy answers differed from plain vLLM's, all on the
decode instance with n-gram speculation.

**Cause.** It is vLLM 0.33's own, on a CPU. The tester's load had sampled requests too, and its control had none.

| Load on an instance with n-gram speculation | Greedy answers that differ |
|---|---|
| Through the gateway, greedy only, without and with faults | 0 of 150, 0 of 382 |
| Through the gateway, beside sampled requests | 29 of 100 |
| Without the connector or a gateway, beside sampled requests | 35 of 100 |

We did not find the place in vLLM, and do not know whether a GPU or another speculative method has it too.

**Wrong guesses.** We suspected vLLM's padding of a loaded request's first step, and the agent's abort of running requests.

**Fix and test.** None in this project.
