# A decode worker was ready before gateways could use it

**Found by** language models that tested the operator's tools and the cluster.

**Symptom.** A rollout with a wrong `--advertised-host` ended with every request failing. A correct rolling restart on the
same ports refused requests, because the next worker drained before the gateway had reconnected to the first.

**Cause.** Readiness meant only that a majority of the trackers answered. For the same reason, a loss of the trackers made
every worker and rank unready, although they could serve.

**Fix.** A gateway confirms each listed worker to the trackers once that worker is available and its API has answered. Each lease tells
the worker how many live gateways have confirmed it and how many have yet to. `FleetWatcher::is_registered` waits for all
of them, and then stays true unless the trackers refuse the node. `Source::is_registered` outlasts a loss of trackers too. A
worker that starts before any gateway is ready, and stops being so if a new gateway cannot use it for 3 s.

**Tests.** `NodeReadiness.*`, `Confirmation.*` and `tests/system/test_readiness.py`.

**Cost.** A worker is ready up to 100 ms later. One gateway that cannot reach a new worker stops the rollout. A running node
that is cut off from the trackers stays ready, because it cannot tell that from their loss. The new fields are optional.

**Rejected.** A probe by the trackers: the format of a service address is the engine's choice, and the trackers' network path
is not the gateways'. Counting the agent's connections: the worker would not know how many gateways to expect.
