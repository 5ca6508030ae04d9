# `--enable-return-routed-experts` discarded every handoff

**Found by** a language model that tested the connector, with vLLM's second model runner.

**Symptoms.** The instance started and answered correctly, but 23 of 23 handoffs fell back, so each prompt was computed twice.

**Cause.** vLLM loads no tokens whose routing it does not have. It refuses the flag with its own connectors for
disaggregation, but recognizes them by name.

**Fix.** The connector refuses the flag at start-up.

**Tests.** `test_routed_experts_output_is_refused`.

**Cost.** A deployment with this flag no longer starts.
