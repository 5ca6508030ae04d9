# A secret rotation that missed a role passed every readiness check

**Found by** an independent tester of readiness.

**How it showed.** The first step of a rotation missed the gateways or the pods. The second step then passed `/readyz` on
another role, and all requests used local prefill.

**Cause.** Readiness tested a secret only towards the trackers, and between gateways and decode workers. Nothing tested the
connections to ranks.

**Fix.** Each node sends the trackers an id for each of its secrets, and says whether it is registered. A node that is not
registered yet gets the error `secret` while a registered node of another role and of its model has none of its ids. A gateway's
readiness now waits for its registration. No role waits for another to start, so a cold start cannot deadlock. A registered
node never gets this error, and a refused one causes none.

**Tests.** `MissedRole.*`, `SecretRotation.*` and `test_pod_with_a_secret_that_gateways_lack_is_not_ready`.

**Cost.** Four optional fields. An id is 64 bits of an HMAC, sent after the handshake, whose own proofs reveal as much. One
forgotten node stops the second step, even if it is only a script with a `FleetWatcher`. If a missed node is down during the
second step, it is the one that is not ready when it returns.

**Limit.** Two conflicting nodes that register at the same moment can both pass. The next node of either role does not.

**Rejected.** Letting ranks wait for the confirmation of every gateway. That leaves out the decode workers' connections, and
a gateway that waits for a rank in turn could never start first.
