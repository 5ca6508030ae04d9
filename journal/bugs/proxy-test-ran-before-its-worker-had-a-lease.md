# The test of the proxy port ran before its decode worker had a lease

**Found by** a CI run, in which `test_router_gets_a_handoff_while_a_pod_runs_and_none_after_it_dies` saw no transfer.

**Cause.** The test names `decode/1`, but waited only until `decode/0` could use the pod. `decode/1` had started before two of the three
trackers listened, and got its lease 260 ms after the request. It correctly fell back with `no_lease`, and gave the right text.

**Fix.** The test also waits for the view of `decode/1`. Its assertions are unchanged. It then passed 160 of 160 runs, in 48 of which
that worker's first connection to a tracker was refused.
