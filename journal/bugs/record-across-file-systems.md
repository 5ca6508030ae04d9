# `bench` failed at its end if `cluster/` was on another file system

**Found by** a language model that tested the fix of [record-replaced-in-parts.md](record-replaced-in-parts.md). With `cluster` as a link to
/dev/shm, `bench` exited with 2 after the whole run, and left its record in `new-record-XXXXXX/`.

**Cause.** The commit only renamed files, which fails with EXDEV.

**Fix.** Such a file is copied under a temporary name, synchronized, renamed, and only then removed at its source. So is the undo.

**Test.** `ClusterDirectoryMayBeOnAnotherFileSystem`. **Cost.** The output directory's file system holds both runs' logs during the commit.
