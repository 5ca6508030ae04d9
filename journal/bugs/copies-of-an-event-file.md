# `report --events` counted a rotated file and its compressed copy twice

**Found by** a language model that tested the tools, by reading. Both files exist while logrotate compresses, or after a second
copy into the same directory. A real record then had 24,980 events instead of 12,490, and 2,082 loads instead of 1,041.

**Cause.** Files were told apart only by their paths.

**Fix.** Files that begin with the same two events are copies of one file, and their common events count once. Comparing
names would not do, because `NAME.jsonl.1` becomes `NAME.jsonl.2.gz`, and an earlier copy can be shorter.

**Test.** `RecordFileTest.CountsTheEventsOfCopiesOfOneFileOnce`. **Cost.** None. A `.gz` file that is cut short remains an error.
