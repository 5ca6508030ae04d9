# `check` said `held` for what it had not examined

**Found by** language models that tested the operator's tools.

- After an imported `kill` and a restart, a later crash of that gateway lost 10 streams, and `exactly_once` held.
- A host that was killed and restarted pod by pod had `end_ms` null, so no recovery was examined, and any later fault
  counted as the loss of several hosts.
- Any fault that touched a gateway, even a short pause or a fault of `all`, skipped every rule for its requests.
- A verdict from before the run made `dead_pod_exclusion` exercised.

**Cause.** A restart shortened only the interval in which a fault was certain, and exemptions use the possible one. The
record needed one restart of the whole target. Exemptions were silent, so nobody saw their extent.

**Fix.** A `kill`, `drain` or `pause` ends when its processes have certainly started again, separately for each pod or
node of a host or of `all`. That uses `node_start`, so it also corrects stored records. `bench` ends a fault with the
restart of its last node. Only a fault that clients can notice exempts a gateway. A pause extends the deadline by its
duration, and excuses a failure only if it was in effect within that duration plus 2 s of the deadline. Each exemption
counts the requests for which a rule would otherwise have failed; `check` and both reports show them.

A listed `duration_ms` still delays the time from which a pod has to serve again, because a model may load for minutes
after `node_start`.

**Tests.** tests/unit/check/exemption_test.cpp and `AFaultOfAHostEndsWithTheRestartOfItsLastPod`.

**Cost.** Stored records can now have violations that were hidden. `check` prints further lines below a promise.
