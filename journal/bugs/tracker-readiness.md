# A tracker that nobody could use was ready

**Found by** language models that tested the operator's tools and the manifests.

**Symptom.** A rolling restart with a wrong secret took all three trackers out. So did evictions that replaced them
within the 30 s for which DNS returns an old address, because a disruption budget ignores `minReadySeconds`.

**Cause.** `has_caught_up` became true after 3 s, whatever the other nodes did.

**Fix.** It has no time limit. It needs answers from a majority of the trackers, a decision on every pod that a majority
calls healthy, and as many live watchers as a majority has. Each lease to a tracker carries that count. It then stays
true, so that a fault of the other trackers does not spread.

**Tests.** `TrackerReadiness.*`. A partition stands for the cached record.

**Cost.** One tracker of three is not ready alone. A node that reaches only the other two keeps a restarted tracker
unready, which is right, because the next restart would take that node's majority.

**Rejected.** `initialDelaySeconds` in the manifest would cover one cache time on one platform, and no wrong secret. The old
wait for every known pod could not simply lose its limit: an incomplete pod is never decided.
