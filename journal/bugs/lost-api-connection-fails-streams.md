# A silently lost API connection failed streams on healthy workers

**Found by** a tester, who dropped the packets of established API connections. 8 of 8 streams failed after 60 s. A cancelled attempt ran on for minutes.

**Cause.** Nothing closed a connection that delivered nothing, so second attempts used dead connections too. After the first token,
a cancellation travelled only on the API connection.

**Fix.** When an agent reports on a request whose output has paused, a multiplexed connection that has been silent for 200 ms sends a request
without a route, which every release answers. Without input for another 200 ms, `FlowCheck` opens a second connection. If the server completes
that handshake, new exchanges avoid the old connection. It counts as lost if it stays silent for as long again plus 300 ms, which is about
1.3 s in all and precedes the stall timeout. Each exchange then fails by its own restart cost: see
[packet-loss-closes-a-working-connection.md](packet-loss-closes-a-working-connection.md). The agent is also told to abort each unfinished attempt 500 ms after its end, with either protocol.

| Option | Why not |
|---|---|
| A timeout while the agent answers | An API server in another process can pause alone, and would lose its streams. |
| A fixed wait after the second handshake | After a partition, TCP's next retransmission can take as long as the partition did. |
| Pings on all silent connections | Every prefill would cause some, and their number would grow with lateness. |

**Cost.** Up to five pings a second on a connection that has only responses which are not streamed.

**Open.** An HTTP/1.1 stream has no ping. It moves to another instance after 1.5 s, but with a single instance it still fails after 60 s.
`KnownIssueOfLostFlows.*` shows that.

**Test.** `LostFlow.*`, and `Multiplexed.LostFlow*`, `IdleOrPausedServerKeepsItsExchanges` and `FlowThatRetransmitsLate*`.
The tester's streams all complete with 1, 2 and 4 workers, and the cancelled attempt ends 0.5 s after its move.
