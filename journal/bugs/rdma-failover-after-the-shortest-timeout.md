# With the shortest silence timeout, a load ended before its failover to TCP

**Found** as a known issue, whose expected-failure test stopped failing when [the silence timers were aligned](../engine-turn-cost.md).

**Cause.** With a timeout of 100 ms, the phase of a check that ran every 25 ms decided whether the failover left enough time for a read over TCP.

**Fix.** The checks now share one tick, and one more runs exactly at a third, a half and the whole of the timeout.

**Test.** `FailoverIsInTimeWithTheShortestSilenceTimeout` has 12 outages. With the old timers, 6 or 7 of them ended a load in each of three runs.
