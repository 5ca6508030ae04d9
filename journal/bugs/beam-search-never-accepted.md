# A beam search ran twice, got 429 after 60 s, and did not survive its instance

**Found by** a language model that tested the vLLM fleet.

**Cause.** vLLM builds new sampling parameters for a beam search, without the dispatch. So the agent calls the request absent until it has ended, and
the gateway took that for a slow API server, and then for a missing first token.

**First fix.** The absence of a beam search is no evidence. It moves if its instance is silent or stalled, or its API fails a probe.

With vLLM, 18 searches take 18 dispatches instead of 36, and three complete whose instance, API server or worker process is paused.

**Regression.** The first version also suspended the default timeout while the instance was healthy. Two independent testers of it found that a search then waited
forever if only its own API connection was lost. That also hit the fake model, which ignores the field.

**Result.** The fix is undone (`BeamSearch.FieldDoesNotKeepARequestOfAnotherEngineOnALostConnection`), and with vLLM the gateway [refuses beam searches](aborted-beam-search.md).
