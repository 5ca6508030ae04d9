# The loss of a refused pod excluded its host

**Found by** a language model that tested the core cluster.

**How it showed.** With `failure_domain = host`, killing a pod with a wrong fingerprint got the healthy pod of its host declared dead.

**Cause.** The health table did not know that the tracker refuses the pod, and took its loss for a fault of the host.

**Fix.** A pod whose fingerprint is refused shares no verdict with the other pods of its host.

**Test.** `HostReadmission.LossOfAPodWithARefusedFingerprintIsNoEvidenceAgainstItsHost`.

**Cost.** None was measured.
