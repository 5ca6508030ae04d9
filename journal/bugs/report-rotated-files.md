# `report --events` skipped rotated files

**Found by** a language model that tested the operator's tools: after a rotation during a correct run, it reported 127 violations.

**Cause.** It listed only `*.jsonl` in a directory.

**Fix.** It also reads the numbered and dated files that logrotate leaves, and those that gzip has compressed, as the documented rule does.
A node's files are read oldest first, because clock alignment relies on which `dispatch` came first.

**Tests.** `RotatedEventFilesAreListedOldestFirst` and `ReadsACompressedEventFileUnlessItIsCut`. **Cost.** The program links zlib, which protobuf already needs.
