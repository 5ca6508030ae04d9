# One slow sample could make a decode instance refuse for ever

**Found by** a language model that checked an earlier report on the vLLM gateway against the rewritten agents. It was shown in a unit test, not on vLLM.

**How it showed.** After a pause in its first measured step, an idle agent refused every request whose deadline was too short at that speed.

**Cause.** The first sample sets the base speed. A vLLM instance has no probe, and a refused request adds no sample.

**Fix.** If the only sample is 2 s old and four times as slow as the fleet's prefill instances, the agent measures again. A second slow sample stands.

**Test.** `OutlierSample.StopsCausingRefusalsUnlessASecondOneConfirmsIt`.

**Cost.** A decode instance that really is that slow admits by the fleet's speed until its next local prefill.
