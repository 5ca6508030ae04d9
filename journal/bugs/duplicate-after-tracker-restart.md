# A refused duplicate took ranks after all trackers restarted

**Found by** a language model that tested the cluster.

**Symptom.** A refused pod with a live pod's name ended up with some of its ranks.

**Cause.** A new tracker gave a rank to whichever process came first. Its answer cleared that process's error, so the
process stopped declaring itself a duplicate, and was then protected against the original.

**Fix.** A process that declares itself a duplicate gets a rank that the tracker has never seen only after
`heartbeat_timeout` and the 2 s that a live rank may need to reconnect. Meanwhile it gets no instruction, so it keeps its error.

**Tests.** `DuplicateRank.DisplacesNoLiveRankAfterAllTrackersRestart` and `TakesARankThatWasLostTogetherWithAllTrackers`.

**Cost.** If the original is lost together with the trackers, the duplicate takes over 2.6 s later.
