# A moved request that cannot be in time takes the room of one that could (open)

**Found by** a language model that tested the core. After a kill, a response of 10 s with 8 s left took the only room on the other worker.
A second one with 12.5 s left waited for it, and both got 503.

**Cause.** Once every instance has refused an accepted request, its admission no longer counts its decode time. The oldest requests retry first.

**No fix was tried.** Ending such a request early needs a proof that it is late, and the rule `missing_failover` of `check` would have to accept that.

**Test.** `KnownIssueOfRestarts.ResponseThatCannotBeInTimeIsAdmittedAgain`, an expected failure.
