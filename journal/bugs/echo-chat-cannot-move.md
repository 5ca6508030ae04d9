# A chat stream with `echo` could not move

**Found by** a language model that tested real vLLM 0.33. 3 of 3 sampled streams failed, and so did a greedy one that its next instance had to queue.

**Cause.** For `echo`, vLLM computes prompt log probabilities, which a chat stream never returns. They exclude a replay. They also set
`skip_reading_prefix_cache`, with which vLLM schedules a request that the connector has deferred, so its output preceded its report.

**Fix.** A streamed chat has no prompt log probabilities. It now also loads its handoff.

**Test.** `test_chat_with_echo_has_prompt_logprobs_only_without_streaming`, and the case `echo` of the replay of any prefix. **Cost.** None.
