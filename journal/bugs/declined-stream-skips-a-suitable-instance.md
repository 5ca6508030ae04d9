# A moved stream failed although another instance could replay it

**Found by** language models that tested real vLLM 0.33. In a rollout of a chat template, 7 of 12 greedy streams failed beside a healthy instance with
the old template. A stream that had outgrown one instance's `--max-model-len` failed beside an instance with room for it.

**Cause.** Placement knew only the fingerprint of a stream's first instance. An instance that declined the replay generated the stream again, and one
difference ended the request. For a sampled stream, each decline counted as an error of that instance, and used one of three attempts.

**Fix.**
- The validation digest also covers the settings that a replay compares. A stream prefers instances with that of its first one, and otherwise those
  that allow its token limit. That is no requirement, because most differences, such as `--max-logprobs`, prevent no replay.
- A decline, a difference or another report excludes that instance, and its whole configuration unless that is the stream's own. It counts against
  neither the instance nor `max_failed_attempts`. The stream fails once no instance remains, or after ten.
- A repetition that ends with `length` at a lower limit than the first instance's counts as a difference.

**Tests.** `DeclinedReplay.*` and `DeclinedStream.*`.

**Cost.** A repetition that differs by rounding is tried on up to ten instances before the stream fails.
