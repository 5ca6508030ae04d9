# A stream with `n` above 1 lost the prompt's log probabilities

**Found by** the differential test.

**Symptoms.** A completion with `echo`, `logprobs` and `n` 2 failed with a `KeyError` on vLLM 0.33. On the patched 0.36 it completed, with null
or misplaced log probabilities in its second choice. That happened in 8 of 9 such requests on each release, without a fault.

**Cause.** Each sequence has the prompt's log probabilities only in its first output. If the sequences start in different steps, a busy API
server merges that output into a later one of the other sequence, and `RequestOutput.add` drops them. The defect is vLLM's, but the connector's
chunks and deferrals decide in which steps the sequences start.

**Fix.** The plugin makes the merged output keep them.

**Test.** `test_sequence_that_starts_later_keeps_the_log_probabilities_of_the_prompt`.

**Cost.** One call for each merge.

**The reference has the defect too.** The differential test sometimes failed in its set-up with `openai.APIError: 50`, which is the `KeyError`
of the prompt's first token. Its one streamed request with `echo`, `logprobs` and `n` 2 failed 42 of 60 times on a plain 0.33 instance on 2 busy
CPUs. `reference_server.py` now avoids the defect there, by other means than the plugin. The requests and the comparison are unchanged.
