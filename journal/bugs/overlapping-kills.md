# The shorter of two kills restarted the pod

**Found by** a language model that tested the operator's tools: pod/0 was healthy while `status` listed `kill host/0`.

**Cause.** The end of a `kill` or `drain` restarted its target without a look at the other faults.

**Fix.** It skips each pod or node to which another `kill` or `drain` still applies. The end of that one starts it.

**Tests.** `tests/system/test_overlapping_faults.py`. **Cost.** None.
