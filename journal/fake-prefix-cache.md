# The fake engines' prefix cache

## Problem
The cache had a list node and a hash table entry for each 16-token page. Two copies of 30,000
conversations of 70,000 tokens would have taken 19 GB, and each turn relinked all its pages. It also
lacked the answers, which a real decode instance holds.

## Options
One instance, 150 conversations of 70,000 tokens behind a shared 5,000, and turns of 1,200 new tokens.
Three alternating runs on a busy machine; both caches gave the same hits.

| Option | Bytes for each token | CPU time for each turn |
|---|---|---|
| An LRU list of pages | 4.59 | 857 to 1,031 us |
| Extents of 32-bit page keys (chosen) | 0.25 | 61 to 65 us |

A radix tree was not built, because extents need no parents or merges. A used sequence takes its pages
out of the older extents and becomes one new extent, so a shared prefix belongs to its latest user.
That is exactly LRU over pages, which a test checks against a plain list.

A decode worker caches the tokens of its answer's *text*, because the fake tokenizer does not invert
the output ids. A request's hit is fixed at its arrival and can only grow until its first step. A real
engine could also lose pages in between, if a request waits as long as the cache takes to turn over.

## What a cached turn costs
One timed rank and one decode worker, 1,200 new tokens at 20 us (24 ms), 12 turns in one run each.
Every turn was a transfer. CPU times are for each turn.

| History | `kv_bytes_per_token` | TTFT, median and maximum | Rank | Decode worker | Gateway |
|---|---|---|---|---|---|
| none | 64 | 27, 28 ms | 1.0 ms | 0.9 ms | 1.2 ms |
| 70,000 | 64 | 30, 35 ms | 4.1 ms | 3.9 ms | 2.8 ms |
| 500,000 | 64 | 91, 139 ms | 31 ms | 38 ms | 51 ms |
| 70,000 | 1,024 | 55, 91 ms | 32 ms | 22 ms | 3.2 ms |

The device pays only for new tokens. The host still parses the whole body, and writes, sends and hashes
the whole state, because the cache holds no bytes and the text depends on all of them. So runs with long
histories need few bytes for each token.
