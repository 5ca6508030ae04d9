# Settings that nobody has classified

**Found by** a language model that tested the connector, as `--lora-target-modules`: the digests lacked it, and 8 of 8
responses were wrong. The table in [state-identity.md](../state-identity.md) had since added the LoRA settings, and
the tester's script gives 0 of 8.

**Cause.** The mechanism was still a list of what counts. A field of a later vLLM, or of a plugin's subclass, was
ignored. A test fails for such a field, but only in the releases that we test.

**Fix.** A field of vLLM's configuration classes is compared unless the table gives a reason not to. Environment
variables remain a list of those that count, because most of them must differ between instances.

**Tests.** `test_setting_that_nobody_has_classified` fails without the fix.
`test_same_adapter_with_other_lora_settings` covers the tester's case.

**Cost.** In an untested release, a harmless new field that differs between instances stops their transfers.
Each worker's log shows the field.
