# A moved request failed although a handoff would have been in time

**Found by** a language model that tested the core cluster.

**How it showed.** A stream's worker was killed with 4 s left, and a handoff needed 2.9 s. The other, idle worker refused it 40 times.

**Cause.** A decode agent admitted even an accepted request only if local prefill, with its margin, would meet the deadline. A host that
the request had once left also stayed excluded, even if it was the only one.

**Fix.** Once every decode instance has refused an accepted request, the gateway assigns its handoff without a deadline. The agent then
reserves nothing ahead of other requests, and the gateway still enforces the deadline. Excluded hosts may be used again.

**Test.** `AcceptedRequest.MovesByAHandoffIfLocalPrefillWouldBeTooLate`.

**Cost.** Such a handoff can use a rank for a request that is then late after all.
