# A later `bench` deleted the only events of an earlier record

**Found by** a language model that tested the operator's tools.

**Symptoms.** A run filled its disk, so its record stayed in `new-record-XXXXXX/` without events. The next `bench` was
refused for lack of space, but had already deleted the event files. The kept record could never be checked.

**Cause.** The reservation of disk space, itself a fix, came after the launcher had cleared `cluster/`. A run that was
not refused would have deleted those files as well.

**Fix.** The reservation precedes the launcher. If a record stays in its subdirectory, the event files move there.

**Tests.** `test_run_without_space_for_its_record_keeps_earlier_node_files` and
`test_record_with_unmerged_events_keeps_them_after_another_run`. With the tester's script, `report` reads the same
events before and after the refused run.

**Cost.** None.
