# Requests left a pod that had just recovered

**Found by** `simulate_rescue`. In a run with 32 pauses, 14 requests that met no fault were rescued 30 to 70 ms after their dispatch, each from a pod whose pause had just ended.

**Cause.** The step that was open during the pause is overdue by the whole pause. The gateway counted that as the lost time of a handoff that had only just begun.

**Fix.** A step's delay counts for at most the age of the handoff, as a link's silence already did. The same run then had no such rescue.

**Test.** `LinkForecast.CountsNoStepDelayFromBeforeTheHandoff`.

`LongStepRescue.FindsDevicesInTimeAfterAQuarterOfTheHostsPause` needs 40 rescues as its sample, and then had 39. It now injects six faults instead of four, with the same limits.
