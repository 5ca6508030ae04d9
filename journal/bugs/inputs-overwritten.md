# `bench` and `report` overwrote their inputs

**Found by** a language model that tested the operator's tools. `bench --trace requests.jsonl --output-dir .`
replaced the trace. `bench --gateway` emptied the `faults.jsonl` that the operator wrote during the run, and
`report --faults` replaced its own input, or the only record of a scenario's faults.

**Cause.** Any file with a record file's name was taken for part of a record.

**Fix.** `OutputDirectory` replaces a file only if its content is that of a record. Comparing output paths with
the command's arguments was not enough, because `bench` is never told of the operator's fault file. If such a
file appears during a run, the new record stays in its subdirectory. `report --faults` refuses a record whose
faults `bench` injected.

**Tests.** `test_bench_does_not_overwrite_its_trace`, `test_report_does_not_overwrite_its_fault_file`,
`test_report_keeps_the_faults_that_bench_injected` and
`test_file_that_appears_during_a_run_is_kept_and_so_is_the_run` in `tests/system/test_stored_data.py`.

**Cost.** Those commands now exit with 2.
