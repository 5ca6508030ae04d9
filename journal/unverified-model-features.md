# The connector accepted features whose answers nobody had compared

**Found by** a language model that tested the connector. It listed what the connector accepts and what could be checked.

**Symptoms.** `dspark`, Mamba-1 and most kinds of linear attention do not run on a CPU, so only a synthetic model had
exercised them. With `--prefix-match-unit` on LFM2, and with `draft_model` on Gemma with the hybrid cache manager, the
fleet gave wrong answers, and so did a plain instance.

**Cause.** The connector accepted a cache by the kind of its spec. Many layers share the spec of Gated DeltaNet, and
nothing proves that their pages have the same layout. We had assumed that the spec describes all of a layer's state;
speculation with recurrent layers had already shown that it does not.

**Fix.** Recurrent layers are accepted by their class, from a list of those that were compared with a plain instance
under faults. The other three settings are refused at start-up. Our first version also refused `draft_model` if all layers have
one window, where the flag that the error names changes nothing. An independent tester found that with a random Mistral, whose answers were right.

**Tests.** `test_unverified_recurrent_layer_is_refused`, `test_prefix_match_unit_is_refused_only_with_several_cache_groups`,
`test_dspark_is_refused` and `test_draft_model_with_windows_is_refused`.

**Cost.** Those models and settings cannot use the connector. No release accepted them.
