# Trackers that could not send for seconds quarantined healthy pods

**Found by** a run of the simulator's seeds 1 to 100,000. Eight of them failed in this way.

**How it showed.** All trackers' output was dropped for 1.4 s or more. They then voted against healthy pods, for
missing heartbeats (seed 4906) or for a silent probe (seed 52502).

**Cause.** A rank closes a connection on which it has had no reply for 1.9 s, so the ranks disconnected one after
another. A tracker counted as connected while any rank sent heartbeats, which shows only that it can receive. In seed
52502 the cut ended during a probe. That probe counted, although two of its three connections had started during the cut.

**Fix.** While some rank is overdue, disconnected or late with a probe, a tracker needs round trips. A gap of over 160 ms
between them is an isolation, with the same grace period as a loss of input. The peers' leases are such round trips. Without
those, the tracker pings four watchers and four ranks. Ranks now answer pings, because the watchers may have failed too.

**Tests.** `TrackerCut.TrackersThatCannotSendCastNoVoteWhileRanksDisconnectInTurn` and `Simulation.RegressionSeedsPass`.
`TrackerCut.AnswersOfOtherRanksSufficeForAVote` requires that the votes come as early as before without any watcher.

**Cost.** One more field in a heartbeat. A tracker without its peers sends up to eight pings every 100 ms while a rank is
late. If all answers stop for over 160 ms, its vote waits for twice that gap, at most 2 s.

**What failed.** We first pinged only processes that hold a rank. In seed 16923 the only live process was a successor that
waited for its predecessor's timeout, so an only tracker stayed isolated until a gateway returned.
`TrackerCut.AnswersOfASuccessorThatWaitsForItsRankSufficeForAVote` covers that.

**Rejected.** Measuring from the send time of the latest answered ping. With a round trip above 60 ms, the tracker would
always count as isolated. The gaps between the answers do not depend on the round trip.
