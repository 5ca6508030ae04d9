# A failed write of the samples or token gaps deleted a whole `bench` run

**Found by** a language model that tested the operator's tools. With responses of 75 s and a full disk, all 25 requests completed, and
`bench` then exited with 2 and kept none, in 2 of 2 runs.

**Cause.** The reservations assumed that responses end 30 s after the last arrival. Any exception before the commit removed the new
record, even one about samples, token gaps, the final state or the empty placeholder of the events.

**Fix.** The reservations cover the longest response's generation time. The requests' deadlines would not do, because a generous
timeout would reserve gigabytes. A failed write of an optional file is a warning. Samples and token gaps keep the lines that fit,
and no process appends after a cut line, because readers accept one only at the end.

A tester of this fix found that `report --faults` then replaced the injected faults of a record without a final state,
because it recognized a local run by that file. It now takes the samples as evidence too.

**Tests.** `test_record_without_a_final_state_keeps_the_faults_that_bench_injected`, `test_failed_write_of_an_optional_file_loses_no_run` and `OptionalFilesTest`.

**Cost.** About 10 KiB more is reserved for each second of the longest response. A file system without `fallocate` no longer
reserves space for the samples.
