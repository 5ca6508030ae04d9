# A tensor with two versions escaped the fingerprint

**Found by** a language model that tested the fix for [the order of quantization rules](quantization-rule-order.md).

**Symptoms.** A checkpoint had a patch file that repeated one tensor with new values. The file's name sorted before
`model.safetensors` on one instance and after it on the other. The fingerprints were equal, and all 20 transferred
requests got other text than the decode instance gives alone.

**Cause.** vLLM keeps the version that it reads last. The digest had both versions, sorted.

**Fix.** Such files do not identify the weights, so the loaded parameters are hashed, as for object storage. Hashing only
the last version would be wrong too, because loading with several threads or shuffled files changes the order.

**Tests.** `test_tensor_with_two_versions_counts_as_it_was_loaded`. With the tester's script, both instances now refuse
to start, and their logs name the tensor.

**Cost.** Such instances need equal parallelism. On a CPU, whose kernels hide the loaded parameters, they do not start.
