# `bench` overwrote a user's file that had one field name of a record

**Found by** a language model that tested the operator's tools. `bench --trace requests.jsonl --output-dir .` replaced the trace,
whose lines had a `deadline_ms`, and an `events.jsonl` with a `time_ms`, in 3 of 3 runs. No copy remained.

**Cause.** One substring counted as proof that `bench` had written a file.

**Fix.** A file must have several fields that every version has written, and events must include a `node_start`. A `requests.jsonl`
with `timestamp`, which every JSON trace has, is never replaced. That also covers a trace that was derived from a record, so no
comparison of paths is needed. A marker file would be better proof, but earlier records have none.

**Tests.** `test_foreign_files.py`. `test_finished_bench_replaces_the_earlier_record_and_reports` replaces a record of the first release.

**Cost.** A record from which a user has removed these fields is refused, with an error that names the file.
