# In a rollout, a moved stream had an answer that neither version gives

**Found by** language models that tested real vLLM 0.33. The new instance had another default `presence_penalty`, a further `eos_token_id`,
another `--logprobs-mode` or `--reasoning-config`, or other parser flags. Nearly every moved stream completed with a mixed answer, such as
log probabilities before the move and logits after it, or JSON that left its schema.

**Cause.** The replay digest covered a list of five sampling parameters.

**Fix.** It covers [every field that is not exempt](../replay-digest.md).

**Tests.** `test_replay_digest.py`, `test_records_of_other_resolved_parameters_are_not_replayed` and
`test_records_of_other_server_settings_are_not_replayed`.

**Cost.** In such a rollout, a sampled stream moves only to an instance of its own version. Instances with a custom logits processor replay nothing
until its class sets `supports_replay`. The format of the records has changed.
