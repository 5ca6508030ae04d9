# Pauses of all watchers delay the verdict on an only pod

**Found by** a language model that ran the system tests on starved CPUs. A `dead` verdict came after 2.9 s, once.

**Cause.** When no rank sends heartbeats, only gateways and decode workers show a tracker that its network works. If all of
them pause for over 160 ms, the tracker counts as isolated, and gives the ranks twice that time to reconnect. Each pause
starts a new grace period. We inferred that cause for the real run, and reproduced it in virtual time.

**Test.** `KnownIssueOfVerdicts.PausesOfAllWatchersDelayTheVerdictOnAnOnlyPod`, an expected failure.

**Not fixed.** To a tracker, those pauses look the same as repeated cuts of all trackers, during which it must not vote. Consumers
still abandon the pod's loads by their own timeouts.
