# Deeply nested output counted as an engine failure

**Found by** a tester of the clients. A tool call with 70 nested arrays, or the echo of a request with 64 levels, was generated three times and got 503.

**Cause.** The gateway parsed output with the depth limit of requests.

**Fix.** Output may have 1,000 levels, which is Python's default recursion limit. Some limit has to protect the stack.

The first fix raised the limit in only one of two parsers. On real vLLM the second, which removes `kv_transfer_params`, then threw, and the request
hung. The unit test had no such member.

**Tests.** `DeepOutput.*`.

**Cost.** None.
