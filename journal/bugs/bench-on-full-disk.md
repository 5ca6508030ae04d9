# A disk that was full for a second lost a whole `bench` run

**Found by** a language model that tested the operator's tools. `samples.jsonl` got a cut line in its middle, which no command could read.
At a higher rate, a failed write of `token_gaps.jsonl` ended the load generator.

**Cause.** Both files were written during the traffic, through streams that do not recover from an error.

**Fix.** Both stay in memory until the traffic has ended, like the responses. The nodes still drop events while the disk is full, so `check`
then reports violations. [A disk that stays full](bench-on-full-disk-at-end.md) needed a second fix.

**Test.** `test_bench_keeps_its_record_if_the_disk_is_full_during_the_traffic`. **Cost.** Memory of the size of both files.
