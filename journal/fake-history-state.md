# A wrong history must change the fake model's text

## Problem
The fake caches held only page keys. Each engine generated a cached prefix's bytes again from the tokens, and each
handoff sent all of them: 14 GB/s from each rank for the agents' fleet at real sizes ([figures](where-the-time-goes.md)).

Two changes remove that, and each could hide a wrong transfer. A decode worker that keeps its history no longer reads
it from a handoff. A rank that loads a history sends only the suffix on, and the model computes that from the tokens
alone. The text for right bytes had to stay that of version 0.3.

## Options
| Option | Memory for 4,000,000 cached tokens | Why not |
|---|---|---|
| Keep the bytes | 524 GB at real size; 64 MB for each instance at 16 bytes a token | The suffix would still not depend on them. |
| Chain each block's seed to the digest of the block before it | 8 bytes a block | It changes every text, and a rank could not compute its stripe alone. |
| Compare loaded bytes with the expected ones, and fail the load | none | No real engine knows the right bytes. It would repair the defects that the model exists to show. |
| **Digests at decode workers, deviations at ranks** | 8 bytes a block, and none at a rank with right bytes | |

A decode worker's cache stores the digest of each whole block, as it read it from its own memory. The text is a hash
of all digests, so a wrong block spoils each later turn that hits it, and a hit costs no bytes. To offer a block, the
worker generates it, and alters it if the stored digest differs.

A rank hashes each loaded block that differs from the model's. The sum over the instance's ranks enters the seed of
each block that it then writes, and is cached with the pages. For right bytes it is 0, so the text is unchanged.

Page keys grew from 32 to 64 bits, because a collision would now select another prompt's digest. With 1,000 conversations
behind one system prompt, that would have been one wrong text in 4 million turns.

A test flips one bit of a loaded block after its checksum has passed. That turn's text changes, and so does that of
a later turn that hits only the rank's copy, or only the decode worker's. The mutant `wrong_history_block` shows that `check` fails.

## What a turn costs
One timed rank and one decode worker on 4 CPUs. Four conversations grow from 65,000 to 77,000 tokens, in 20 turns of 2,400 new
ones. Each cell has the range of three runs, which alternated with those of 99e9b17. CPU times are in milliseconds for each turn.

| `kv_bytes_per_token`, `block_bytes` | Version | Rank | Decode worker | Bytes moved |
|---|---|---|---|---|
| 16, 256 | before | 2.6-3.0 | 2.8-3.4 | 1,158,400 |
| | now | 1.7-2.0 | 2.3-2.6 | 38,400 |
| | now, with a load of the whole history | 3.6-4.3 | 3.5-3.9 | 1,273,600 |
| 64, 65,536 | before | 3.1-3.3 | 3.2-3.7 | 4,633,600 |
| | now | 1.9-2.0 | 2.3-2.6 | 177,152 |
| | now, with a load of the whole history | 4.0-6.6 | 3.7-5.6 | 5,094,400 |
| 1,024, 65,536 | before | 19.2-19.5 | 16.3-18.3 | 74,137,600 |
| | now | 2.5-2.7 | 2.8-3.1 | 2,493,645 |

The rows with a load have only four turns in each run, after a restart of the pod. The rest of a turn's cost is parsing and hashing its tokens.

Each rank now watches the trackers, and each decode worker sends heartbeats. In an idle fleet of 64 ranks and 25 decode workers, that raised
the CPU time of those nodes and the trackers from 108-120 to 161-172 ms a second. The fleet of 712 nodes was not measured here.

Both sides copy on their I/O thread, in slices of 1 MiB, because a step of the device can take 225 ms and a GPU copies beside its steps.
We expected that to limit a load, but page faults did. At 128 KiB a token, loads of 296 to 369 MB into a rank's untouched memory took
246 ms or more, and two of the three were cancelled as slow. A rank now prefaults a long prompt, as a decode worker does.
In three alternating runs, its seven loads of 302 to 535 MB then took 80 to 152 ms.

A decode worker no longer writes its hit, so its admission needs no estimate of that time, and the estimator is gone.

## What the model still hides
- The part of a hit after its last whole block, and an answer's blocks until their first use, are generated from the tokens.
- So are pages that another request adds between this one's arrival and its first step.
- A request keeps its own copy of its hit's tags, so its pages do not count against the cache while it is open.
- A rank stages all of a history at once, so it declines one that exceeds the free blocks of its pool.
- Rank `i` has every n-th block of each *transfer*, and not of the state. A real rank has a slice of every page.
