# The connector's event file did not survive rotation

**Found by** a language model that tested operations. After the file was renamed and removed, 0 of 5 `first_token` events
existed anywhere. After a truncation, it did not begin with `node_start`.

**Cause.** Each process opened the file once.

**Fix.** Before each line, a process checks that the path still names its file, and that its own `node_start` is
still at its offset. Otherwise it opens the path again and repeats that line. The size would not do, because all
ranks append to one file, which can grow past its old size before a quiet rank writes again.

**Test.** `test_event_file_continues_after_rotation`.
With real engines, the new file had 5 of 5 events, and the truncated one began with `node_start`.

**Cost.** A few system calls for each event, on the writer's own thread.
