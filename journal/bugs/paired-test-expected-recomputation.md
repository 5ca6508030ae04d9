# A test of `bench --paired` expected a lost pod to cost computation

**Found by** CI, after history loads landed: `test_paired_run_counts_the_turns_that_lose_their_history` measured 1.051 computed tokens for each new one
with two kills, and 1.058 without a fault. It required the first figure to be larger.

**Cause.** The test was wrong for the new design, in which another instance supplies the history.

**Fix.** The original workload runs with the default settings and every other assertion. A second case turns loads off, kills every node, and keeps the inequality.

**Rejected.** Only turning loads off. A decode worker can still use its own copy, so in 16 runs the margin ranged from 0.009 to 0.72, depending on placement.
With every node killed it was at least 1.37 in 48 runs.
