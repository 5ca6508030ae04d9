# With tracker groups, decode workers of a second model never became ready

**Found by** a tester of the operator's procedures. A model with one pod was added to a fleet with two groups. Four of its six decode workers
logged "no prefill rank has this node's fingerprint" and stayed unready, although they served that pod's handoffs.

**Cause.** A tracker compared a consumer with the ranks that were connected to it, which are those of its own group. The reverse check is right,
because consumers and routers connect to every group.

**Fix.** Before it reports the conflict, a tracker looks for a connected rank with that fingerprint in its view of the other groups.

**Test.** `TrackerGroups.RankOfAnyGroupMatchesAConsumer`.

**Cost.** One pass over the other groups' pods for each renewal of a consumer that matches no rank of this group. No message changes.
