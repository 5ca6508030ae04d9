# `report --events` erased a record's events

**Found by** a language model that tested the operator's tools. After `up` had restarted in the same run
directory, a repeated `report --events` cut `events.jsonl` from about 1,695 lines to none, and its exit
status went from 1 to 0. That file had been the only copy.

**Cause.** The merge dropped every event after the run's end and then overwrote the file in place. A record
without events skipped the check.

**Fix.** The merge refuses files that lack an event which the record has, and a result without events. It
writes beside the old file and renames. `report` exits with 1 on a record without events, as `check` does.

Comparing line counts was the first idea. It fails because better clock bounds move events across the run's
end, so the comparison uses the events before that cut. Recorded events that name no request of the run
are not protected, or one import of the wrong files would block the right one.

A second tester named one directory twice, which doubled the events, and the next import was then refused.
Each file is now read once.

**Tests.** `test_report_keeps_events_that_the_event_files_lack`, `test_report_takes_the_same_event_files_again_but_no_subset`
and `test_record_without_events_never_passes` in `tests/system/test_stored_data.py`.

**Cost.** A repeated import reads the recorded events once more. `report` without events no longer exits with 0.
