# A prefill that was aborted before its history plan was never replaced

**Found by** an independent tester with vLLM, once in 451 requests. After `/pause?mode=abort` on the prefill instance, a later turn got
429 after 80 s on an idle fleet, and its decode instance pinned the history for 60 s.

**Cause.** A gateway learns of an aborted prefill from the failure of the decode instance's load. A prefill that awaits its plan has no
assignment, so there is no load. Its agent answered polls with `absent`, which counted only before the arrival.

**Fix.** `absent` between the arrival and the plan replaces the prefill, without evidence against the instance. After the plan it still
means nothing, because the decode instance's own fallback cancels the prefill too.

**Test.** `HistoryPlan.PrefillThatIsAbortedBeforeItsPlanIsReplaced`.
