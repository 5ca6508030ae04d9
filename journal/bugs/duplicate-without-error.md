# A duplicate logged no error with a long heartbeat timeout

**Found by** a language model that tested the cluster.

**Symptom.** With `heartbeat_timeout_ms` at 2,500, a pod with a live pod's name stayed unready and logged nothing.

**Cause.** A tracker sends nothing to a claimant for one heartbeat timeout, in case the holder has lost power. After 1.9 s of
silence the claimant reconnected, which restarted that wait.

**Fix.** The tracker answers a waiting claimant's requests for a reply with a ping. An instruction would have cleared an earlier error.

**Test.** `DuplicateRank.LogsAnErrorWithALongHeartbeatTimeout`. **Cost:** none.
