# A locked pool never released the offers of a paused consumer

**Found by** a language model that tested the library.

**Symptom.** After `mlockall`, an `is_unpinned` pool kept the blocks of its first paused consumer for good.

**Cause.** The source closed the connection because it expected to detach the pages. The kernel refuses
`MADV_DONTNEED` for locked memory, and no other proof could arrive any more.

**Fix.** The pool unlocks such a range, discards it and locks it again.

**Test.** `MemoryRelease.LockedPagesOfAnUnpinnedPoolAreDetached`.

**Cost.** The I/O thread faults the new pages in, at most one window for each lost consumer.
