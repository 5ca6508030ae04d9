# Quantization settings could escape the fingerprint

**Found by** a language model that compared the fingerprint with vLLM's `get_quant_config`.

**Symptoms.** Instances that quantize differently had equal fingerprints, so one would have loaded the other's
state. This was shown with vLLM's own configuration classes, and not with running engines. There were four cases:

- With `modelopt_mixed`, vLLM reads `hf_quant_config.json` although `config.json` has a quantization section.
- The override `quantization_config_file` counted by its path.
- A draft model's settings file did not count.
- A file that was replaced during start-up counted with its new content.

**Cause.** The connector guessed which files vLLM had read, and read them again.

**Fix.** It hashes the objects that vLLM has made from them. A wrong first idea was to hash those objects as they
are: AWQ and GPTQ make lists from sets, whose order differs between processes, and INC's object contains itself.
Settings in `config.json` still count through the model's configuration.

**Tests.** `tests/connector/test_quantization_identity.py`. The override's test uses a stand-in for torchao's class.

**Cost.** None. No quantized model has run with the connector on real engines.
