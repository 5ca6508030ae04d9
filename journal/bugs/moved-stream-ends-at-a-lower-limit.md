# A moved stream took a shorter context, and ended early with `length`

**Found by** a language model that tested real vLLM 0.33. A stream without `max_tokens` began with `--max-model-len 600`, moved to an instance
with 384, and completed there, although another instance with 600 was healthy.

**Cause.** Each instance derived `max_tokens` from its own context, and nothing compared the values.

**Fix.** The records have the first instance's `max_tokens`. An instance with a higher limit stops at the recorded one. One with a lower limit
replays the stream, which usually ends before either. If it reaches the lower limit, it sends an error instead of `length`, and the stream moves again.

**Tests.** `test_replay_keeps_the_token_limit_of_the_first_instance` and the two that follow it.

**Cost.** If no instance has the original limit, a stream that reaches the lower one ends with an error, after
[a wait of 60 s](stream-fails-on-a-shorter-context.md).
