# One broken link degraded a pod for every worker

**Found by** a language model that tested the core cluster.

**How it showed.** Packets between one of four workers and one pod were dropped. The pod was degraded within seconds, and not restored.

**Cause.** Affinity sends most of a pod's requests, trials included, to the same worker. Each of its failures counted against the pod.

**Fix.** After a load fails or loses time on its link, the gateway prefers other decode instances for that pod for 10 s. Their results
then show whether the pod has a fault.

**Test.** `BrokenLink.DoesNotDegradeItsPodForTheOtherWorkers`.

**Cost.** Those handoffs may need a new connection. While the link stays broken, one request in each 10 s tries it and is rescued.
