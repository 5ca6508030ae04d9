# A lost gateway's streams kept their decode capacity

**Found by** a language model that tested the core cluster.

**Symptoms.** After a gateway's machine lost power, its 10 streams stayed open on the workers. Four of the clients
that resumed on another gateway got 429 for 400 s.

**Cause.** No reset arrives, so the API connections stay open until the kernel stops retransmitting. The agent
closed the silent gateway's connection after 16 s, but kept running requests, because a live gateway also
reconnects after a short silence.

**Fix.** Every 2 s, a gateway names the open dispatches of its earlier connections. The agent aborts a running
request that has no connection and has not been named for 64 s. `TCP_USER_TIMEOUT` was rejected, because vLLM owns
its sockets. Polls were rejected as the signal: an agent answers `absent` while the old connection is still open.

The same cause failed 12 of 20 streams behind a firewall that had lost its state: they moved, but their first attempts
kept the cache. So a gateway also names the dispatches that it has ended without a working connection.

**Tests.** `AbandonedDispatch.*` and `LostGateway.WorkerEndsItsStreams`. `LostGateway.StreamOutlastsANewConnectionToTheAgent` fails with the
agent's half of the fix alone.

**A regression.** The first version aborted after 32 s. An independent tester found that a 40 s cut of a vLLM instance then failed
all 13 of its sampled streams, for which the gateway waits 60 s (`StreamOutlastsACutOfItsOnlyWorker`).

**Cost.** Two more fields in the agents' protocol. A gateway that is paused or cut off for over 64 s loses its running
requests, which then move if they can. So does one that reaches a worker's API but not its agent for that long.
