# Sending and checksumming on several threads

## The problem

A staged rank sent on four connections from one thread, and one other thread copied and checksummed. Both limited a handoff to about 4 GB/s,
and to 3 GB/s where the kernel copies. Prefill on an H200 produces about 7 GB/s. [layer-order.md](layer-order.md) has the method, and each change's gain.

## Sending

| Option | Result |
|---|---|
| A `Source` for each thread | Not built: a rank has one endpoint, lease and progress monitor. |
| Each connection on a loop of its own | Not built: claims, cancellations and proofs of release would cross threads. |
| Only the system call on another thread | Chosen. All state stays on one loop, and RDMA and the simulator are unchanged. |

Two things were not obvious. The consumer's acknowledgement can arrive before the loop learns that the write has ended. The last byte then counts only after the write.
And a stream that is destroyed or revoked first cancels its write, or waits for it, because the next step releases the memory.

Between two network namespaces, with two checksum threads, send threads took 300 MiB from 88 (78-92) to 69 (66-70) ms. Over loopback, where pages are spliced, they gain nothing if all is final at once.
They cost 0.1 to 0.2 CPU-seconds per GB. Each chunk has two more wake-ups, and wake-ups led the profile of the loop's thread in this virtual machine.

## Checksums

Four threads each take every fourth offer. Two were too few on Zen 3: 25 (23-28) ms after the last layer, against 18 (16-21).

The send threads could checksum each chunk just before they write it, which saves one pass over cold memory. That was not built. A checksum from the time of publication
detects staging memory that a bug reuses before it is sent, and a later one would certify such bytes.

## Connections

A byte of the capability chose an offer's connection. A load now takes the one with the fewest bytes in running loads, and keeps it.

## Tried without gain

| Change | 300 MiB at once, ms | Against |
|---|---|---|
| Prefetching the whole next block for its checksum; no prefetching | 47.5 (46.0-47.9); 45.2 (44.5-47.7) | 49.4 (44.9-50.1) |
| Chunks of 2 MiB, between namespaces | 56.1 (53.2-65.9) | 57.1 (56.0-58.5) |
| Two connections, two send threads and one checksum thread | 74.5 (66.4-76.4) | 56.0 (50.6-57.0), with two checksum threads |

Six connections and send threads did gain between namespaces: 47.8 (45.7-48.2) ms. The default stays at four, because each connection also costs a thread, a window and a queue pair for each pair of ranks.

## The CPU target

We had expected the contiguous staging to bring the CPU time to 0.35 s per GB. It rose instead. On the same machine, a bare loop that splices and computes no checksum needs 0.30 s, and one that copies 0.50 s.
In a profile on Zen 5, the two checksums took 16% of the I/O threads' time and the receiver's copy 11%. Most of the rest was the kernel's work for each packet, and wake-ups.
Checksums on the GPU would remove the first share. A GPU was available only for [one final run](layer-order.md#on-a-gpu), so that kernel was not written. [A later run](gpu-against-peers.md) measured a prototype of it.
