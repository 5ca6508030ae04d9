# A failed progress line lost a run of `bench`

**Found by** a language model that tested the operator's tools.

**Symptoms.** With `bench > bench.log 2>&1` on a disk that filled up, `bench` exited with 2 and deleted its staged
record, in 5 of 5 runs. If it injected a fault at that time, it aborted. A closed pipe ended it too.

**Cause.** `fmt::print` throws if a write fails. The earlier fixes for a full disk had reserved space for the record's
files, and their tests kept the log on another disk.

**Fix.** Progress lines use `fputs` and ignore its result, and `bench` ignores SIGPIPE as `up` does. The error line of
a forked child had the same mistake, where the exception would have run the parent's destructors.

**Tests.** `test_failed_progress_output_loses_no_run`. The tester's script now ends with a complete record.

**Cost.** `bench | head` runs to its end.
