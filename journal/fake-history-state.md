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

## What the model still hides
- The part of a hit after its last whole block, and an answer's blocks until their first use, are generated from the tokens.
- So are pages that another request adds between this one's arrival and its first step.
- A request keeps its own copy of its hit's tags, so its pages do not count against the cache while it is open.
- Rank `i` has every n-th block of each *transfer*, and not of the state. A real rank has a slice of every page.
