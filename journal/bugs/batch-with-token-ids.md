# A streamed batch with `return_token_ids` failed when its worker was lost

**Found by** a language model that tested the core.

**Cause.** A batch moves by repetition, and only text was compared with what the client has.

**Fix.** A choice's `token_ids` and `prompt_token_ids` are compared in the same way.

**Test.** `MovedStream.ComparesTheTokenIdsOfAChoice` failed before the fix. The tester's script now completes 6 of 6.

**Cost.** The gateway keeps the ids. As before, a moved batch is silent while its output is generated again.
