# After a rotation, a pod's last line was lost, and a truncated log began with NUL bytes

**Found by** a language model that tested the operator's tools.

**Cause.** A writer found its path through its descriptor. The writer of a fatal error starts late, when the descriptor
already leads to a renamed or removed file. And `2>` opens a file without `O_APPEND`, so the offset survived a truncation.

**Fix.** The program records the path of standard error at start-up, and a writer sets `O_APPEND` on a regular file.

**Tests.** `tests/system/test_log_rotation.py`. **Cost.** Processes that share the open file also append from then on.
