# Deeply nested output counted as an engine failure

**Found by** a tester of the clients. A tool call with 70 nested arrays, or the echo of a request with 64 levels, was generated three times and got 503.

**Cause.** The gateway parsed output with the depth limit of requests.

**Fix.** Output may have 1,000 levels, which is Python's default recursion limit. Some limit has to protect the stack.

**Tests.** `DeepOutput.*`.

**Cost.** None.
