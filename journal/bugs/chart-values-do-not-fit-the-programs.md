# The chart accepted values that the programs refuse or count differently

**Found by** a tester of the operator's procedures. `drainSeconds: 7200` and `history_transfer: off` stopped every tracker and gateway at start-up.
With `sharding: striped`, the autoscaler added no pod to a fleet that refused 83% of its requests.

**Cause.** The schema had no maximum. YAML reads `off` as a boolean, which no setting accepts. The scaling threshold was `ranks_per_pod`,
although a striped pod is one instance.

**Fix.** The schema limits `drainSeconds` to 3600, booleans are rendered as `"on"` and `"off"`, and the threshold of a striped pod is 1.
The chart does not repeat the ranges of the other settings; a wrong one stops a rollout at its first pod.

**Tests.** tests/chart/test_program_values.py.

**Cost.** None.
