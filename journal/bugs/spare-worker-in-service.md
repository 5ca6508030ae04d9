# `missing_failover` counted a worker that had left, and none with a default name

**Found by** a language model that tested the tools. `decode/1` was drained before the run, and `decode/0` was killed during it.
The request had to fail, but `report` said "decode/1 had room and no fault". By reading, the tester also saw that
the rule ignored workers with other names than `decode/N`.

**Cause.** The candidates came from the settings, and any `node_start` counted as being in service. A drain has no event,
so a worker that has left looks like an idle one.

**Fix.** In a cluster that `bench` did not start, the candidates are the workers that admitted a request during the run and were
not lost since, under any name. In a cluster that it started, a worker leaves only by a recorded fault, so all still count.

**Tests.** `FailoverTest.Counts*`. The fixture's spare worker now serves an earlier request.

**Cost.** With `--gateway`, the rule does not notice a failure beside a worker that the run has not used.
