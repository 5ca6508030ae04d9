# The largest `heartbeat_timeout` made a tracker vote against healthy pods

**Found by** a language model that tested the cluster.

**Symptom.** With `Duration::max()`, a tracker voted 61 times in 3 s against a healthy pod.

**Cause.** Adding that duration to the time overflowed. Sources and loaders clamped theirs, and trackers did not.

**Fix.** A tracker clamps its three durations to the same limit of one year.

**Test.** `TrackerOptionsTest.LargestDurationsCauseNoVoteAgainstAHealthyPod`.

**Cost.** None.
