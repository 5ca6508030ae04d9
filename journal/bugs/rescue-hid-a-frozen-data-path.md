# A rescue could hide a frozen data path from the trackers

**Found by** a language model that ran the system tests with 35% of each CPU taken in bursts of up to 300 ms.

**How it showed.** A link began to drop large packets during a load. The gateway rescued the load after
420 ms without payload, but the pod was quarantined only after 3.8 s, at the time of the idle probes.

**Cause.** The gateway left the report of a silent link to the decode worker. The worker reports after 150 ms
on a clock that omits its own pauses, while the silence that it tells the gateway includes them. So the rescue
could cancel the load first. Reports have no event, so that is inferred from the times of the votes.

**Fix.** A gateway that leaves a handoff also reports the pod if its link has been silent for over 100 ms.

**Test.** `SilentLinkReport.RescueFromASilentLinkGetsThePodQuarantined`. The four system tests of a frozen data
path also assumed that no rescue ends their load before the fault. That load now goes through a gateway with
`liveness=connection`.

**Cost.** One more report for each such rescue. Trackers already limit the probes that reports cause.

**What failed.** Nothing.
