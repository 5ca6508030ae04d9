# Trackers that could not send quarantined healthy pods

**Found by** a language model that reviewed the journal, which listed it as not built. A test in virtual time confirmed it.

**Symptom.** While the trackers' output was dropped for 300 ms, one report quarantined a healthy pod. After 1 s a routine
probe caused a vote too. Real processes cast no vote in six such cuts of 1 to 5 s without reports, probably because TCP then stops the
heartbeats as well.

**Cause.** A silent probe counted if the tracker had recent input. Heartbeats still arrive at a tracker that cannot send.

**Fix.** Silence counts only if another node answered a message that the tracker sent after the probe's first 50 ms, and
did so before the last hedge. The peers' leases show that, and so do pings of watchers, which now return their send time.
So an only tracker, or one that is cut off from its peers, still votes.

**Tests.** `TrackerCut.*`, which also cuts one and three trackers off for 180 to 300 ms. That caused no vote before either.

**Cost.** Up to four pings every 80 ms while a probe is late. If no peer or watcher answers in time, the vote waits for the next probe.

**Wrong guess.** We first accepted an answer at any time before the probe's timeout. A cut that ends just before it lets a new
ping through, while the probe still waits for a retransmission.

**Still open.** Trackers that reach watchers but no rank, and heavy packet loss at an only tracker. No tracker can tell either
from a fault of the ranks without evidence from consumers. An incarnation can also decrease after a clock step and a restart
of all trackers, because nothing is stored. `KnownIssueOfVerdicts.*` shows all three.
