# A pod with a hung rank passed its probes

**Found by** a language model that tested the manifests.

**Symptom.** With rank 1 stopped, the pod was `dead` for the trackers, but Kubernetes would never have restarted it.

**Cause.** A container has one probe of each kind. They ask rank 0, which knew only its own state.

**Fix.** Every other rank writes its health and readiness to memory that the pod's processes share, every 100 ms from its
event loop. An entry expires after 2 s. Rank 0 includes them in `/healthz` and `/readyz`.

**Test.** `test_pod_with_a_hung_rank_fails_the_probes_of_rank_0`.

**Cost.** Ten wake-ups a second in each of those ranks, and a pod is ready up to 100 ms later.

**Rejected.** The trackers' verdict as the source: a fault of the trackers would then restart pods.
