# Small blocks exceeded `pool_bytes`

**Found by** a language model that tested the cluster.

**Symptom.** With `block_bytes` 1,024 and `pool_bytes` 128 MiB, a decode worker peaked at 526 MiB.

**Cause.** A pool rounded each block up to whole pages, but counted its blocks by the unrounded size.

**Fix.** Only an `is_unpinned` pool needs whole pages, so other pools now pack their blocks. The cluster
sets `is_unpinned` only if `block_bytes` is a multiple of the page size.

**Tests.** `ResourcesTest.BlocksSmallerThanAPageDoNotExceedPoolBytes` and
`BlockPoolTest.SmallBlocksOfADefaultPoolLieWithinItsCapacity`.

**Cost.** Blocks of other sizes are no longer page-aligned. The cluster revokes or copies them instead of
detaching them, and keeps the pages that it has touched. Counting blocks by their rounded size was rejected,
because existing settings would hold fewer requests.
