# The order of a LoRA adapter's patterns escaped its digest

**Found by** a language model that searched for other instances of [the order of quantization rules](quantization-rule-order.md).

**Symptoms.** Two adapters with equal tensors, whose `alpha_pattern` or `rank_pattern` had the same overlapping
entries in another order, exchanged state. They scale the matching modules differently. On real engines with a
small random model, all 10 requests were transferred and got other text than the decode instance gives alone.

**Cause.** vLLM applies the first pattern that matches a module, and `hash_value` sorts keys. The developer had first
assumed that vLLM ignores both settings, and only its source showed otherwise.

**Fix.** Both settings are hashed as lists of their items.

**Tests.** `test_order_of_an_adapters_patterns_counts`, with vLLM's scheduler. On the real engines, 10 of 10 requests now
use local prefill and are right, and those for an equal adapter are still transferred.

**Cost.** Copies of an adapter that order their patterns differently exchange no state, even if no patterns overlap.
