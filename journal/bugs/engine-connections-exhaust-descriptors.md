# A gateway below its connection limit ran out of descriptors

**Found by** two testers, without any fault. With `RLIMIT_NOFILE` 1,024, 16 threads and 40 workers, 120 of 760 clients got "Too many open files",
and `/health` got no answer.

**Cause.** Each relay thread has a connection to each instance, and the reserve was a constant. A client also opened further connections
for each 16 MiB of unconfirmed bodies, and after each cancellation on a slow instance.

**Fix.** `DescriptorBudget` counts clients, threads and instances, and the connection limit follows from it. A relay thread's connection only
saves time, so it is opened only if the budget has room. Otherwise the exchange uses the connection of the gateway's own thread.
A backlog needs no further connection now, and cancellations keep at most two. The proxy port shares the budget.

Reserving threads times instances was rejected: 200 workers, 512 ranks and 16 threads would take 11,000 descriptors that are mostly never used.

**Cost.** With a low limit, more streams pass the gateway's own thread. Relay connections can lower the connection limit to half of `RLIMIT_NOFILE`.
Replacement connections, and with HTTP/1.1 those of hedges and idle ones, still rely on the reserve.

**Test.** `ResourceLimits.OwnDescriptorsBeyondTheReserveLowerTheConnectionLimit`, `ExchangeRunsOnTheOwnThreadIfClientsNeedTheDescriptors`,
`Multiplexed.BacklogOfRequestsUsesOneConnection` and `CancellationsOnASilentServerKeepAtMostTwoConnections`. All 760 clients now complete.
