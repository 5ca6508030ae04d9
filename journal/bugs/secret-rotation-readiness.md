# A secret rotation that missed a role passes every readiness check

**Found by** a language model that tested readiness.

**How it shows.** The first step of a rotation missed the gateways or the pods. The second step then passes `/readyz` on
another role, and all requests use local prefill.

**Cause.** Readiness tests a secret only towards the trackers, and between gateways and decode workers. Nothing tests the
connections to ranks.

**Test.** `test_pod_with_a_secret_that_gateways_lack_is_not_ready`, an expected failure.

**What failed.** Each node sent the trackers an id for each of its secrets. A new node was refused while a registered node of
another role had none of its ids. That stopped all three bad rollouts at their first node. But another tester showed that
the order of registration does not say which node is right. One pod with a wrong secret that started first, or that first
reached the trackers after their restart, kept every new gateway and decode worker unready. Behind a load balancer that is an
outage, while the bug only costs handoffs. So we undid the change.

**Not tried.** Letting ranks wait for the confirmation of every gateway. That leaves out the decode workers' connections, and
a gateway that waited for a rank in turn could never start first.
