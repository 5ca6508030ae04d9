# Checking a large record took minutes for each of two rules

**Found by** the [full-size chat run](../full-size-runs.md), with 18 million events and 1,409 imported faults. `perf` showed `report` in `compute_intervals` and then in `get_last_admission_ms`.

**Cause.** The first read all events again for each rank of each replaced pod, and the second all 2.3 million views for each fault.

**Fix.** Both index their events once, by node and by pod. Reading the merged record and checking it now takes 5.6 minutes. Before, the check alone took about 9, after the import.
What remains has no item above 14%.

**Test.** None measures time. The record gave the same 0 violations and 865 false verdicts with both versions.
