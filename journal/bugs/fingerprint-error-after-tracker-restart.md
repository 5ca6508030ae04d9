# With two models, a restart of the trackers made healthy nodes unready

**Found by** a language model that tested readiness.

**Symptom.** In 7 of 18 restarts of all trackers, a healthy worker or rank briefly answered `/readyz` with 503 and logged `registration_error`.

**Cause.** A new tracker reported a fingerprint conflict if the other model's gateway reconnected first.

**Fix.** A registered node ignores a tracker's fingerprint error for the first 700 ms of a connection, which is the time in which
every live node reaches a new tracker.

**Tests.** `NodeReadiness.RouterOfAnotherModelThatReconnectsFirstLeavesNodesRegistered` and
`NodeReadiness.LastingFingerprintConflictAfterATrackerRestartUnregistersNodes`.

**Cost.** A registered node reports a real conflict up to 700 ms later after it connects. As before, a model's nodes are unready while
only gateways of another model run.

**Rejected.** A delay in the tracker: a new node with a wrong model would be ready during it.
