# Some rotated event files were skipped silently

**Found by** a tester of the operator's procedures. With xz or zstd, `explain` said that a completed request had no end. `report --events` ignored
those files and `NAME.jsonl.2027-01-10`, and found 75 violations in a correct run.

**Cause.** zlib passes other formats through as text, and the name pattern of `report` knew only `-DATE` and `.gz`.

**Fix.** The pattern takes the other date formats and compression suffixes. The shared reader refuses bzip2, LZ4, xz and zstd with an error
that names the file. The manual now says gzip.

**Tests.** `RunningClusterTest.RotatedEventFilesAreListedOldestFirst`, `test_explain_names_a_file_that_xz_has_compressed`.

**Cost.** A directory with such a file needs it decompressed or moved, even if it is old.
