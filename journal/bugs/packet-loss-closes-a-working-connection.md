# Packet loss closed a working API connection, and responses failed

**Found by** a tester who reviewed the fix in [lost-api-connection-fails-streams.md](lost-api-connection-fails-streams.md). At 20% packet loss,
9 of 13 runs failed up to 20 of 40 non-streaming responses. An outage of 1.5 s of one connection failed all 12 on it. The release failed none.

**Cause.** `FlowCheck` closed a connection after about two lost retransmissions, and the worker then cancelled every request on it.
The wrong guess was that this is rare: such a connection is pinged three times a second. No short silence distinguishes loss from a lost path.

**Fix.** The verdict now closes nothing. New exchanges use a new connection, and each open one waits for as long as its restart would cost.

| Exchange | Fails after the verdict and a silence of |
|---|---|
| A decode request that has not reached its engine | no more |
| A stream that can resume | its time to the first token |
| A stream that must be generated again, or a finished non-streaming response | its run time |
| A non-streaming response that is still generating, an attempt that none can replace, and all others | 30 s, when the connection is closed |

Second attempts on other instances race a stalled attempt as before. A connection with a verdict is always replaced, even if an older one still has exchanges.

| Option | Why not |
|---|---|
| 30 s for every exchange | A second attempt needs another instance, so streams on an only worker would pause for 30 s. |
| A few more retransmissions before the close | It makes the loss of all responses rarer, and every stream's pause longer. |

**Cost.** On a path that is really lost, a non-streaming response restarts up to 30 s later, and can miss a deadline that an early restart would have met.
The old connection keeps its descriptor while it has exchanges.

**Test.** `LostFlow.ShortOutageDoesNotRestartAResponse`, `Multiplexed.FlowThatRecoversKeepsExchangesWhichAreCostlyToRestart` and
`Multiplexed.LostFlowFailsEveryExchangeAfterTheMaximumSilence`. `LostFlow.ResponsesContinue*` has a non-streaming response on a lost path.
