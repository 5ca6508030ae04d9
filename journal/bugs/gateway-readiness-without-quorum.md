# A gateway that had never reached a majority of the trackers was ready

**Found by** a language model that tested readiness.

**Symptom.** A rollout of gateways with two wrong tracker addresses of three passed. Every request then used local prefill.

**Cause.** Readiness needed only a usable decode instance, and one tracker's listing suffices for that. A healthy pod needs a majority.

**Fix.** A gateway is ready only after a majority of the trackers has answered it once.

**Test.** `GatewayReadiness.WaitsForAMajorityOfTheTrackersAndOutlastsItsLoss`.

**Cost.** A gateway that starts while a majority of the trackers is down stays unready, although it could serve by local prefill.

**Rejected.** `FleetWatcher::is_registered`: for a router it becomes false again while only a minority of the trackers answers.
