# A beam search ran twice, got 429 after 60 s, and did not survive its instance

**Found by** an independent tester of the vLLM fleet.

**Cause.** vLLM builds new sampling parameters for a beam search, without the dispatch. So the agent calls the request absent until it has ended, and
the gateway took that for a slow API server, and then for a missing first token.

**Fix.** The absence of a beam search is no evidence. It moves if its instance is silent or stalled, or its API fails a probe.

**Tests.** `BeamSearch.*`. With vLLM, 18 searches take 18 dispatches instead of 36, and three complete whose instance, API server or worker process is paused.

**Cost.** A beam search still has no admission, so one that misses its own timeout gets 429.

**Regression.** The first version also suspended the default timeout while the instance was healthy. Two independent testers of it found that a search then waited
forever if only its own API connection was lost. That part is undone (`BeamSearch.EndsByTheDefaultTimeoutIfItsConnectionIsLostSilently`), so a long search gets 429 again
(`LongSearchIsRefusedAtTheDefaultTimeout`).
