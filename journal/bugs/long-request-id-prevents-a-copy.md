# A long request id prevented the copy of its history

**Found by** a tester of the core. With an `X-Request-Id` of 256 characters, no copy followed the loss of a holder.

**Cause.** The suffix `-copy-N` took the id past the agent's limit.

**Fix.** The gateway shortens the id to make room for the suffix. `N` keeps it unique.

**Test.** `test_prompt_with_the_longest_request_id_is_copied`.

**Cost.** None.
