# A truncated event file could lack `node_start`

**Found by** a language model that tested the operator's tools: 7 of 12,170 truncations under load. `report` refused such a file.

**Cause.** The writer repeated its first line only if the file was empty before a batch, and missed a truncation during one.

**Fix.** After each batch it compares the file's size with what it has written, and repeats the line. `report` accepts events
before a `node_start` of the same node with an earlier time.

**Tests.** `FileThatIsTruncatedDuringABatchGetsTheHeaderAgain` and `EventsMayPrecedeOnlyTheRepeatedStartOfTheirOwnProcess`.
**Cost.** One `fstat` for each batch, on the writer thread.
