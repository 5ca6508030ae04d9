# A handoff reported no cache creation tokens

**Found by** a language model that tested the vLLM integration, by comparing responses with those of a plain instance.
For a new prompt of 1,230 tokens, `created_cache_tokens`, `cache_write_tokens` and `cache_creation_input_tokens` were 0
instead of 1,216, and `input_tokens` of `/v1/messages` was 1,230 instead of 14.

**Cause.** vLLM subtracts the tokens that were cached before the prefill from those that are cached after it, and a
decode instance counts transferred tokens as cached before. The gateway corrected only the hit count.

**Fix.** The connector reports vLLM's own count of cached tokens with the first token, and the gateway subtracts the
real hit. The response's two counts could not be added instead: vLLM clamps the difference at 0, and the transfer
includes a partial block that is not cached.

**Tests.** `TransferredUsage.*`, two of which fail with a creation count of 0, and `test_stored_tokens.py`.

**Cost.** One field in a report, and one pass over a request's blocks. Behind another router the proxy relays the
decode response unchanged, so these fields remain the decode instance's.
