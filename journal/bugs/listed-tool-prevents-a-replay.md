# A `/v1/responses` stream that listed `shell` or `web_search` never moved

**Found by** a language model that tested coding agents' requests on real vLLM 0.33. No instance had a tool server, yet 4 of 4 streams failed with theirs.

**Cause.** The gateway asked for no records if a request listed any tool but a function, although the instance reports whether it runs tools.

**Fix.** That condition is gone. An instance records nothing for a request whose tools it runs. If a stream moves to such an instance, as in a rollout
of `--tool-server`, its report counts as a decline before the engine starts.

**Tests.** `ReplayRequest.HasTheRecordsWhateverToolsItLists` and `DeclinedReplay.InstanceThatWouldRunToolsGetsNoAssignment`. **Cost.** None.
