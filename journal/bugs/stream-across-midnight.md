# With a date in the chat template, no stream moved across midnight

**Found by** a language model that tested real vLLM 0.33: 4 of 4 streams failed. Instances in different time zones would differ for hours.

**Cause.** The second instance rendered the prompt with its own clock, so the replay digest differed.

**Fix.** The records have the local time at which the first instance rendered the prompt, and `strftime_now` returns that time in a replay.
Recording the prompt's tokens would cost the gateway their memory for every stream. A first version passed the function as a template variable,
which Transformers 5.27 turns into a string, so the hook now replaces the clock of Transformers' own function.

**Test.** `test_replay_has_the_date_of_the_first_instance`.

**Cost.** A prefill instance still uses its own clock, so such a stream gets local prefill. gpt-oss has no template. It needs `VLLM_SYSTEM_START_DATE`,
and a stream that is only repeated has no recorded time.

**Still open** for a stream that is repeated instead of replayed, such as a seeded one with the first model runner. It has no records, so no
`prompt_time`. A language model that tested the fix saw an instance with a later date decline 19 of 21 such streams. The other 2 matched the
delivered text, and completed with that instance's answer. A fix must carry the time without records, because a gateway takes records to mean
that a replay is possible. It has not been tried. `test_repetition_has_the_date_of_the_first_instance` is an expected failure.
