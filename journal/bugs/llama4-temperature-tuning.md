# Llama 4's temperature tuning escaped the fingerprint

**Found by** a language model that tested the fingerprint's fixes.

**Symptoms.** Two instances of one multimodal Llama 4 checkpoint, with a `--max-model-len` of 32,768 and 65,536, had equal
fingerprints. Transferred prompts of 12,000 tokens changed the first log probability by up to 0.0036, and 2 of 12 responses
had other greedy text than the decode instance gives alone.

**Cause.** vLLM turns on `attn_temperature_tuning` above 32,768 tokens, or from the generation configuration. The multimodal
class does so in a copy of the model's configuration, and the connector hashed the original.

**Fix.** The fingerprint takes the value from the loaded layers. Hashing the configuration of every submodule would be more
general, but some models write `max_model_len` into theirs, which would switch off correct transfers. A search of vLLM's models
for uses of `max_model_len` and the generation configuration showed no other that changes the state, except LongRoPE, which is covered.

**Tests.** `test_temperature_tuning_counts_as_the_layers_apply_it`. With the tester's script and one prompt each, the unequal pair
now prefills locally, and instances with 40,000 and 65,536 still transfer. Both answers are exact.

**Cost.** The unequal pair exchanges no state, even for short prompts, which the tuning does not affect.
