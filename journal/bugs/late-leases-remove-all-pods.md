# A gateway with late leases uses no pod

**Found by** the simulation of the congestion in the full-size run.

**Symptom.** With a round trip above 1.5 s, a gateway sent every prompt to local prefill, although the trackers were
healthy and every decode instance had its leases.

**Cause.** A lease counts from the time of its request, so it had expired when it arrived. The pods became `unknown`, and
unlisted once the gateway had replaced its connections to the trackers.

**Fix.** While the gateway's polls are late too, a pod that was healthy stays usable. A load still needs the lease of
its decode instance.

**Test.** `CongestedGateway.KeepsUsingThePodsWhenItsLeasesExpireInTransit`.
