# Revocable sends: an engine's memory without a copy

## Problem

Two defects and one target had the same root: the kernel keeps references to pages that were sent
without a copy, and a paused consumer on the same kernel reads them later.

- Pools dealt with that by replacing their pages. A device that has pinned the pool keeps writing to
  the old pages, so later requests loaded zeros as verified. With `mlockall`, the process aborted.
- Caller-owned memory was copied, which left it level with Mooncake and NIXL. Borrowing it was faster,
  but a paused consumer held it without bound, and vLLM's preemption waits for that release.
- A retransmission timeout counted as the consumer's close, although the consumer could still read.

The default has to be safe for pinned memory, free it within 3 s, and avoid the copy. The target was
twice the better peer.

## The limit

A standalone blocking loop with our window, four pairs on two 8-CPU Zen 5 guests, loopback, cold
512 MiB buffers, both checksums counted. Medians of 11 interleaved rounds; one figure for each guest.

| Sender | Sender, ms per GB | GB per CPU-second | GB/s, one thread |
|---|---|---|---|
| Checksum at publish, then `send` (the old default) | 380, 482 | 1.78, 1.36 | 9.4, 7.5 |
| Checksum 256 KiB at send time, then `send` it from the cache | 319, 376 | 1.88, 1.55 | 10.8, 9.2 |
| Copy and checksum in 64 KiB steps into a 2 MiB ring, then splice | 277, 321 | 2.07, 1.73 | 13.0, 11.1 |
| The same with a 1 MiB ring and 16 KiB steps | 314, 368 | 1.87, 1.53 | 11.3, 9.5 |
| One fused AVX-512 pass of carry-less multiplications, as a bound for that ring | 271, 327 | 2.12, 1.73 | 12.0, 10.3 |
| The fused pass with non-temporal stores into an 8 MiB ring | 237, 262 | 2.20, 1.77 | 13.9, 11.0 |
| Checksum at send time, splice the caller's pages | 216, 247 | 2.41, 2.11 | 15.2, 13.0 |
| **Checksum at publish, splice the caller's pages** | 178, 187 | **2.60, 2.22** | 13.3, 9.7 |

In a second series the last row gave 2.50 and 2.76. At the receiver:

| Receiver | GB per CPU-second |
|---|---|
| Read into the destination, then checksum | 2.50, 2.76 |
| Read 512 KiB into a buffer, checksum there, write with non-temporal stores | 2.41, 2.76 |
| The same, fused | 2.38, 2.76 |
| The same with SSE2 stores | 2.26, 2.49 |
| Never write the destination and compute no checksum, as a bound | 2.48, 2.75 |

Whatever the receiver saves, the sender loses, as in [the earlier attempt](data-path-wake-ups.md). So about
2.5 to 2.75 is the limit of TCP on this loopback, and only a sender that does not copy reaches it.

**Wrong guess:** we expected the cache-resident ring to come within a few percent of that. It is 20%
short. These variants lost in the loop, so none was built into the library.

Checksumming at send time has another price. The checksum at `publish` also detects an engine that
overwrites a page too early, and one at send time would certify those bytes.
The former costs no more CPU time, so it stays. A large `publish` now releases its bytes in steps of 4 MiB,
so that the two overlap; that step was not measured by itself.

## Options for taking pages back

| Option | Result |
|---|---|
| Release everything but the unacknowledged window | Bounded in bytes, not in time: the engine still waits for up to 8 MiB. Kept for UCX and `borrow_caller_memory`, which have nothing better |
| Reset the source's socket | The consumer still reads what is in its queue |
| Let the consumer discard what it reads after a lease | It has then read another request's bytes, which the promise forbids |
| `MSG_ZEROCOPY` everywhere | Always safe, because the kernel copies before it queues for a local reader. On loopback that is [slower than a plain copy](zero-copy-sends.md) |
| **Between hosts: `MSG_ZEROCOPY`, a reset, and its completions** | Chosen |
| **Locally: splice, and reset the consumer's own socket** | Chosen |
| Locally: pass a pipe and bypass TCP | It would help only consumers in the same network namespace, and UCX already serves those. A comparison with the peers' TCP would mean nothing. Not built |

**Between hosts,** the consumer's acknowledgement stays the usual proof. For a lost consumer the source
calls `connect(AF_UNSPEC)`, which empties the send queue but keeps the error queue, and waits until every
send has completed. The reset alone is not enough: with a token bucket on the device, the test's packets
stayed queued, and the release has to wait for them. After one completion that says "copied", the
connection goes back to plain sends.

**Locally,** the source sends the name of an abstract Unix socket on the authenticated connection, and
the consumer passes its TCP socket there. The same `connect(AF_UNSPEC)` on that socket empties its receive
queue under the socket's lock, and needs nothing from the paused process. The details that mattered:

- The source checks that the socket is the other end of its own connection. Behind a proxy it is not.
- Both sides require the same user, so no other user can obtain or plant a socket.
- The held copy would hide a killed consumer. So the Unix connection stays open, and its end resets the socket.
- The exchange happens only when a connection first carries such memory, and the first window is
  copied meanwhile. A pool that is declared unpinned never pays its three descriptors.

The default pool takes the same path as caller-owned memory. Holding its window back instead would have
leaked that window for every host that loses power, now that a timeout is no proof.

**What we missed at first:** revocation needs a live source. An independent check killed a source whose
blocks were in `/dev/shm`, let its successor reuse them, and resumed the consumer, which read 128 KiB of the
next request before the checksum stopped it. Private pages die with their process, but shared ones do not.
So each read now looks up its blocks' mappings once, and shared memory is copied. `PROCMAP_QUERY` takes one
call for each mapping. Before Linux 6.11 it has to read `/proc/self/maps`, whose cost we did not measure.

## Other instances of the same defects

- `resident_bytes` also replaced pages, on every free. It now needs `is_unpinned` too.
- The kernel reports a socket's error once. When a write consumed `ETIMEDOUT`, the next read saw an
  orderly end of file. The stream now keeps its first error.
- A source that rejected a consumer closed the socket, and so could never see the close that proves the
  release. `ProofWaiter` now keeps the stream until then.
- A forked child's copy of a descriptor kept a closed connection open. Streams now call `shutdown`.

A reset that a firewall forges still counts as the consumer's close for UCX and `borrow_caller_memory`.
It cannot be told from the reset of a killed process.

## Result

`make bench-peers` on the same two guests: four pairs, 300 MiB handoffs in random page order through
Python, Reno for all. Medians of 10 alternating runs.

| Pages | | Previous default | New default | NIXL 1.6.0 | Mooncake 0.3.15 |
|---|---|---|---|---|---|
| 2 MiB | GB per CPU-second | 1.74 | 2.45 | 1.80 | 1.39 |
| | GB/s | 9.9 | 13.9 | 10.9 | 7.2 |
| 64 KiB | GB per CPU-second | 1.59 | 2.37 | 1.32 | 0.93 |
| | GB/s | 9.6 | 13.9 | 8.8 | 6.0 |

**The target is missed:** we are at 1.4 and 1.8 times NIXL for each CPU-second, and 1.3 and 1.6 times in
GB/s. NIXL is much better here than the 1.25 from which the target was set. Twice its figure is 3.6,
which is a third above the bare loop, and the library is at about 93% of that loop.

## Across machines

Two guests 2 ms apart, 256 MiB in scattered 64 KiB blocks through Python, 3 alternating runs. The link is
a tunnel in user space that carries 0.14 to 0.21 GB/s, and the kernel copies for it.

| Source's CPU time, ms per GB | |
|---|---|
| Previous default | 441 (373-445) |
| New default, which detects the copy and stops using `MSG_ZEROCOPY` | 470 (469-488) |
| `borrow_caller_memory` | 300 (280-323) |

So this shows only that the fallback works. We did not find the cause of its 7%. **The gain of
`MSG_ZEROCOPY` on a network card is unmeasured.** In a small UDP test on this kernel, a packet that left a
namespace through a veth pair was not copied, so a pod should get the fast path too.

## Inputs that were not tuned for

Four KiB pages were the worst gap in C++: a chunk held 60 blocks, which is 240 KiB. With 256 blocks,
merged adjacent vectors and a prefetch of the next block during the checksum, the figure went from 1.42
(1.33-1.56) to 1.49 (1.42-1.68) GB per CPU-second in 6 runs each, and each of the six pairs gained. We did not
measure the three apart. Blocks of 64 KiB did not change.

A handoff of 2 MiB takes one request, two chunks and one acknowledgement. Cancelling the source's
100 ms check after the last read saved no wake-up, because Asio does not reprogram its timer descriptor
on a cancel. It was added in "Overlap a large publish with its send, and batch small pages" and removed
again. In a profile of a scaled fleet, `epoll_ctl` and `timerfd_settime` were each below 2% of the I/O
threads' time, and small `sendmsg` calls were 40%, so we left the event loop alone.

## Other inputs of `compare_peers.py`

The next table gives GB per CPU-second for other inputs, over 6 runs. The peers were not retuned for
them, and their batches of 128 pages are small for 4 KiB pages. Small handoffs include the benchmark's
barriers, and vary by a factor of 2 to 3.

| `BENCH_FLAGS` | kvhandoff | 0.1.0 | NIXL | Mooncake |
|---|---|---|---|---|
| `--page-bytes 4096 --handoff-bytes 104857600` | 1.36 | 1.04 | 0.18 | 0.09 |
| `--page-bytes 65536 --small-pages` | 2.17 | 1.56 | 1.22 | |
| 100 tokens: `--page-bytes 65536 --handoff-bytes 13107200 --handoffs-per-round 1 --rounds 40` | 1.60 | 1.25 | 1.10 | 0.73 |
| The same with `--handoff-bytes 2097152 --rounds 200` | 0.73 | 0.62 | 0.66 | 0.52 |
| 100,000 tokens: the same with `--handoff-bytes 3276800000 --rounds 1 --pairs 1` | 2.19 | 1.67 | 1.15 | |

These figures need private memory and one network namespace. Between two namespaces, where the kernel
copies, this release's source spends 234 ms (202-289) of CPU time for each GB, against 245 ms (185-284) on 0.1.0.
Each has 12 runs. Nothing was measured on a network card.
