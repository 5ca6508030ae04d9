# After an overload, trackers never recovered and declared healthy pods dead

**Found by** `large_chat_turns.json` on one machine with 32 cores. Two of three runs had 1,161 and 1,611 false verdicts, mostly `dead`,
and new pods stayed `unknown`. [The large targets](../large-scenarios.md#the-collapse) has the measurements.

**Cause.** A tracker that got a third of the CPU time that it needs answered so late that all 5,700 clients replaced their connections.
Three things kept it there:

1. A listener accepted 64 connections and then waited behind every ready socket. So its backlog stayed at the limit of 4,096.
2. A client replaced a connection after 1.5 to 1.9 s without an answer, and thus always before it reached the front of that backlog. A rank
   without a connection is lost after 1.5 s unless it passes a probe, and there are probes for only 512.
3. Whenever one tracker's lease ended or resumed, each rank computed the status of every pod and posted a task for each that had changed.
   On one machine, that took the CPUs from the trackers.

**Fix.** A listener continues after the next batch of events. A connection that has reached the tracker's host waits 5 s for its first message.
A rank computes a status only for the pods from which it loads, or which it suspects.

**Tests.** `ListenerEmptiesItsBacklogWithinOneRoundOverReadySockets`, `KeepsItsPositionInATrackersBacklogUntilTheHandshakeTimeout` and
`LoaderRunsNoTaskForEachPodWhenLeasesEndAndResume` each failed without its part.

**Cost.** If a proxy accepts connections for a tracker that is gone, clients try again after 5 s instead of 2 s.
