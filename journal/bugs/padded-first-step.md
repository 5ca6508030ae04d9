# With speculation, a transfer changed the first sampled token

**Found by** a language model that tested batches on vLLM 0.33.

**Symptoms.** Without a fault and with n-gram speculation, the first token of a sampled request was arbitrary after a transfer: 139 of 160.
Seeded requests had other text than after local prefill: 24 of 24.

**Cause.** A load leaves one token to compute. vLLM pads such a step with placeholder proposals, so the rejection sampler selects the first
token, with other random numbers. On a CPU that sampler also divides by uninitialized temperatures, because its kernel writes only int64
outputs. That second defect made every sampled step with a proposal wrong, on a plain instance too.

**Fix.** The connector turns the padding off, and on a CPU replaces the function that calls that kernel.
[batch-state.md](../batch-state.md) has the alternatives. What is transferred is unchanged, so older instances still exchange state with new ones.

**Tests.** `test_last_prompt_token_gets_no_placeholder_proposals`, `test_loaded_rows` and
`test_proposals_get_the_sampling_parameters_of_their_rows`.

**Cost.** With speculation on a GPU, a step in which a loaded request starts is not uniform, so it cannot use a CUDA graph that needs a
uniform batch. That was not measured.
