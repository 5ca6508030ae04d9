# `bench` destroyed parts of a record that it had not replaced

**Found by** a language model that tested the operator's tools; the last three from its leads.

- Ctrl-C in the second run of `--paired` kept the earlier record, but had replaced its baseline.
- Any interrupted run had deleted the earlier record's logs and event files.
- A disk that was full for 2 s, or a mistyped `--gateway`, replaced a complete record with a useless one.
- `report` on a paired record dropped its session goodput.
- `report --faults --events` replaced the faults and then refused the events.

**Cause.** Only the record's own files were staged. The cluster ran in the final `cluster/`, the baseline had a commit of
its own, and "complete" meant only that every file existed.

**Fix.** Everything runs in the staging directory, and one commit exchanges all parts with their reports. It moves the
earlier files aside before it deletes any, and undoes its moves after an error. A record that fails `complete_record`, or
that has no success without events, replaces no earlier one. Nodes report their lost events, which is the new rule
`lost_events`. `report.json` names its baseline, and `report` reads all inputs before its first write.

Exchanging the whole directory with one `renameat2` would be atomic, but the directory may be the working directory and
hold a user's files. So SIGKILL within the renames leaves no `run.json`, and both records' files split between the
directory and `new-record-XXXXXX/`; none is lost. A run without `--paired` leaves `no-faults/`, and one with `--gateway`
leaves `cluster/`, because either may be that run's input.

**Tests.** tests/system/test_record_replacement.py and `FailedMoveRestoresTheEarlierRecord`.

**Cost.** The disk holds both runs' logs until the commit. An interrupted run keeps neither its logs nor its finished
baseline. `node-events/` is now `cluster/events/`.
