# The simulator's verdict and stall checks excused too much

**Found by** a language model that reviewed the simulator's history.

**Symptom.** No seed failed. But half of the seeds, those with faults on any node, checked no missed verdict, and any earlier
fault of a pod justified a verdict there. Any partition of the trackers that had a peer, or dropped only their output, justified
`dead` for every pod. The check of reported stalls skipped a worker that had ever been paused.

**Cause.** The exemptions followed the kind of the scenario, and not the faults that it had at the time.

**Fix.**
- Missed verdicts are checked in every seed, unless the gateway or a majority of the trackers had a recent fault.
- The 2 s window of a justification applies in every seed while the observer and the trackers had no recent fault.
- A partition justifies a verdict only if it lies between that pod and trackers. A blocked port of the trackers justifies none.
- A reported stall may exceed the bound only by the worker's pauses since the load began.

**Test.** The seeds. **Cost:** none.
