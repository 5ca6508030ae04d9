# Variables that quantize activations escaped the fingerprint

**Found by** a language model that tested the fingerprint's fixes. It read vLLM's source.

**Symptoms.** Instances that differed in `VLLM_MARLIN_INPUT_DTYPE` or `VLLM_CPU_INT4_W4A8` had equal fingerprints, although only one
computes with 8-bit activations. That was shown with vLLM's configuration classes, and not with running kernels.

**Cause.** The list of variables had those that quantize weights, but of those for activations only Humming's.

**Fix.** It has those two, and the two others that a search of vLLM's variables showed. Variables that only make the communication
between ranks lossy count as rounding, like parallelism itself.

**Tests.** `test_variable_that_quantizes_activations_counts`.

**Cost.** Every fingerprint changes. Instances that differ in one of these variables exchange no state, even if their model ignores it.
