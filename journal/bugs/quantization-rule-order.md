# The order of quantization rules escaped the fingerprint

**Found by** a language model that tested the connector. It read that GPTQ's `dynamic` rules were hashed with sorted
keys. A developer reproduced it with compressed-tensors.

**Symptoms.** Two checkpoints had equal int8 tensors, and two `config_groups` for `Linear` layers, one with symmetric
and one with asymmetric activations. Only the order of the groups differed, as it does after a tool saves
`config.json` with sorted keys. Both instances had one fingerprint. All 20 requests were transferred, and 19 got
other greedy text than the decode instance gives alone. The model was small and random, so it amplifies differences.

**Cause.** If several rules match a layer, vLLM selects one by their order. GPTQ, compressed-tensors, Quark and
AutoRound keep such rules in JSON objects, and `hash_value` sorts the keys of every object.

**Fix.** Within quantization settings, an object whose values are all objects, booleans or null is hashed as a list of
its items. Keeping the order of all keys would have been simpler, but then a file that was only saved again would
switch off transfers. The rules of online quantization need no order, because vLLM refuses those that overlap.

A tester of this fix found that the fields of one Quark rule look like such a table, so a re-saved file did switch off
transfers. An object with `input_tensors` is no table now, and that pair transfers 10 of 10 requests again.

**Tests.** `test_order_of_rules_counts_but_not_that_of_their_fields` and its counterpart for Quark. On real engines, the same 20 requests now use
local prefill and are all right. With equal order they are transferred, and right.

**Cost.** Two copies of a checkpoint that list the same rules in different orders exchange no state, even if no rules
overlap. The fingerprint of a model with such rules changes.
