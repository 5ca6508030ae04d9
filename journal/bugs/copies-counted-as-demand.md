# Copies of histories raised the scaling signal

**Found by** an independent tester with vLLM. At a constant load, a scale-down raised the prefill demand from 0.3 to 1.9 instances, and the signal asked for instances again.

**Cause.** Each drain starts [copies](../history-copies.md), whose steps counted as used time.

**Fix.** A prefill agent leaves out the steps of a request that may not wait at all. Only copies are sent that way. The fix has not run on vLLM.

**Test.** `ScalingTest.CopiesOfHistoriesAreNoDemand`.
