# A request left only the first draining worker of a rolling update

**Found by** a language model that tested the fix for a request that looped between a draining worker and a full one.

**Symptoms.** A non-streaming request of 35 s stayed on the second worker that drained, and got 503 at its 60 s timeout.

**Cause.** That fix allowed one such move for each request, although the loop is only the return to the same drain.

**Fix.** A request leaves each drain once.

**Test.** `DecodeLoss.ResponseLeavesEachDrainingInstanceOfARollingUpdate`.

**Cost.** None.
