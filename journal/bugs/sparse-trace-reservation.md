# `bench` refused a sparse trace for lack of disk space

**Found by** a language model that tested the operator's tools. Two requests one day apart needed 708 MB for their token gaps.

**Cause.** The reservation counted every interval of the run, but an interval without a gap has no line.

**Fix.** It counts at most one interval for each output token. Samples still need 160 bytes a second for each node, because they are written.

**Test.** `test_sparse_trace_reserves_no_space_for_its_idle_time`.

**Cost.** None.
