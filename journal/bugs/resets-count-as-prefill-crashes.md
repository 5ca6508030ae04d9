# Resets, drains and false verdicts counted as crashes that a request had caused

**Found by** two language models that tested the release, and one that reviewed it. A reset of the gateway's connections for 100 ms failed 6 of 8
accepted requests. After two pod drains, one decode crash failed a request beside idle workers.

**Cause.** Every lost prefill counted against `max_failed_attempts` at once and for good. So did every silence of a decode instance against the limit
of ten attempts, even if no attempt followed.

**Fix.** A lost prefill is a possible crash for 2 s, which only keeps the last attempt for local prefill. It is confirmed if the gateway has lost the
instance and the trackers have excluded its pod. A draining pod's exit is no crash. Successive silences of one instance count once.

**Tests.** `CrashingPrefill.ResetsOfPrefillConnectionsAreNoCrashes`, `ExitsOfDrainingPodsAreNoCrashes` and `DroppedOffersForbidRemotePrefillOnlyBriefly`,
and `LongResponse.OutlastsManyShortPausesBeforeItsFirstToken`. The testers' three scripts pass.

**Cost.** While no majority of the trackers answers, a prefill crash stays unconfirmed. No handoff starts then either.
