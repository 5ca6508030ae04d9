# The connector's tests failed on a machine that loses CPU time

**Found by** reading the tests for bounds that are measured on their own threads, and by a run in which each of two
CPUs was taken for 35% of the time, in bursts of 300 ms. 3 of the 264 tests that it reached failed.

| Cause | Repair |
|---|---|
| A source's thread loses its CPU while the loader's runs, so the source is silent for 300 ms. A garbage collection does the same to the relay. | All threads of a test share one CPU, and collections run between tests. The library discounts a pause of the observer. |
| A limit of 1 to 3 s counts pauses in which no engine can act. | `run_until` and `run_for` leave out pauses of 0.1 to 0.7 s. The limits are the same. |
| The scripted gateway is silent during a long test, so after 4 s an agent cancels its requests. | It sends heartbeats, as a gateway does. |
| A sleep has to end before a timer of the library, or a thread has to start before one. | The test waits for the event, and then checks the time. |

A second run under the same load passed 365 of 366 tests. The failure came from our repair: we had guessed that
every detector leaves out pauses, but a source counts those of up to 350 ms towards its engine's stall. So lower
bounds are checked on the wall clock, and upper bounds on the one without pauses.
A third run, of the 196 tests in the files that depend on timing, passed.
