# Fewer wake-ups, and what else was tried beyond the bare loop

## Problem

After [the first tuning](data-path-tuning.md), the library was as fast as a bare `vmsplice` and CRC32C
loop, and 15% short of 2.5 times the peers. The I/O threads spent 36% of their time in the kernel's
copy, 9 to 13% in CRC32C and 5 to 9% in wake-ups. The rest was flat: no other function reached 4%.

## Method

Three Zen 5 guests with 8 CPUs, four pairs on each, loopback. One variant's runs differ by 20% or
more, and the level drifts within a minute, so three runs cannot show a gain of 5%. We ran each variant
8 to 30 times in shuffled order. Even so, two identical variants differed by up to 2% over TCP and by
10% over UCX. Most ideas were first tried in a standalone `epoll` loop with the library's framing and
window, which also counted context switches and packets.

## Kept

GB per CPU-second in `bench-transfer`: medians, with the range in parentheses.

| Change | Workload | Before | After |
|---|---|---|---|
| Read watermark of 512 KiB | Default | 3.16 (2.79-3.36) | 3.15 (2.97-3.51) |
| | BBR | 1.83 (1.77-2.08) | 2.22 (2.08-2.48) |
| | `--memory copied` | 2.00 (1.92-2.12) | 2.11 (2.02-2.21) |
| Send buffer of 8 MiB instead of 4 | Default | 3.17 (3.01-3.49) | 3.27 (2.94-3.51) |
| UCX: one packet for the records of a turn | 2 MiB blocks, on each guest | 5.68, 4.70, 5.97 | 6.17, 4.51, 6.38 |
| UCX: a sender at its segment limit sleeps 200 us | 64 KiB blocks | 2.41 (2.19-2.51) | 2.79 (2.63-3.07) |

**The read watermark** (`SO_RCVLOWAT`) does nothing while the receiver is the bottleneck, as it is by
default on loopback. When the sender or the link is, the receiver woke for almost every packet: 5,800
times per GB under BBR, against 640 with a watermark of 256 KiB. BBR did best at 256 KiB (2.37) and
copied memory at 1 MiB (2.20), so we took the middle. It has two traps:

- Bytes below the watermark are progress too. A timer withdraws the watermark after 5 ms. It is never
  re-armed while pending, so it costs at most 200 wake-ups a second and none on an idle connection.
- The slow-link check took a read of 256 KiB as proof that the consumer was the slower side. With the
  watermark, no link above 50 MB/s would have been called slow. Awaited bytes no longer count.

**The send buffer** stopped at autotuning's 4 MiB, half the window. The sender woke both for space and
for acknowledgements, 420 times per GB instead of 230. The first tuning had dismissed this as noise.
`SO_SNDBUF` ends autotuning and is capped by `wmem_max`, so it is set only on a socket that has reached
the autotuning limit, and only if the result is larger. A host with a `wmem_max` of 208 KiB gains
nothing. Writes to such a buffer never block, and that was how chunks shrank on a slow link. They now
also shrink after a wait for the window.

**A publish** woke the I/O thread even if the offer was unclaimed or its connection had a backlog. Now
the sender requests a wake-up when it runs out of bytes. Publishing, checksum included, went from
43-57 ms per GB to 36-48, in four pairs of runs.

## All changes together

| Measure | Before | After |
|---|---|---|
| Default, GB per CPU-second, in three series | 3.17, 3.20, 3.47 | 3.33, 3.33, 3.46 |
| BBR | 1.89 (1.69-2.10) | 2.39 (1.93-2.62) |
| `--memory copied` | 1.91 (1.76-2.04) | 2.12 (2.04-2.35) |
| 64 KiB blocks in random order, borrowed | 3.06 (2.87-3.27) | 3.11 (2.80-3.23) |
| Two guests 2 ms apart: MB/s, and the receiver's CPU ms per GB | 83 (74-87), 657 (588-714) | 79 (74-86), 428 (413-432) |
| With 20 ms more delay | 65 (60-69), 706 (643-1,025) | 79 (72-80), 435 (430-461) |
| The same with a window of 64 MiB | 65 (64-68), 987 (841-1,078) | 68 (61-73), 561 (546-663) |
| CPU time of a whole turn on 8 CPUs, ms | 164 (149-175) | 158 (139-172) |
| Handoff of 1 MiB, ms, in two series | 0.38, 0.40 | 0.41, 0.44 |
| Handoff of 3 MiB, ms, in two series | 0.72, 0.73 | 0.70, 0.84 |
| Handoff of 4 MiB next to four of 11 GB, ms | 3.1 | 3.4 |

The link between the guests is a tunnel, which limits the throughput. So those rows show no new cap at
80 MB/s, and say nothing of a fast network card. Small handoffs overlap their two ends a little less.

With eight pairs on 16 CPUs, the default went from 3.28 (2.58-3.51) to 3.34 (3.08-3.55), which six runs
cannot tell apart, and from 2.70 to 2.86 with the source's checksum pass. The target of 2.5 times the
peers is still missed. That series also gave the peers 16 pairs for the first time, which raised
Mooncake's best figure by 9% per CPU-second and by a third in GB/s.

## Not kept

Change in GB per CPU-second in the standalone loop, one figure for each series.

| Option | Change | Why |
|---|---|---|
| Receive into a 256 KiB buffer, checksum there, write with non-temporal stores | -5% | Each read sends a TCP acknowledgement, and 2,400 more of them per GB cost what the stores save |
| The same with 1 MiB | -5%, -1%, -3% | |
| The same with `MSG_PEEK`, discarding 1 MiB at a time | -9%, -9%, -8% | It did not avoid the acknowledgements |
| Never writing the destination at all, as a bound | -7% | See below |
| Prefetching the next destination during the checksum | -6 to -10% | Reads of 256 KiB alone cost 6% |
| Prefetching the source in the sender | -8%, -7%, -9% | |
| XXH3 instead of CRC32C | +3%, -2%, -1%, -1% | It is 1.3 times as fast alone. That does not pay for a new wire format. ISA-L's other CRCs are no faster |
| `SPLICE_F_MORE` | +4%, -2%, 0%, 0% | A backlog already fills the short segments |
| `TCP_CORK`; `TCP_QUICKACK` off; `SCHED_BATCH` | +1%; +2%; 0% | |
| No frame headers at all, as a bound | -1% | |
| `TCP_NOTSENT_LOWAT` of 128 KiB (three runs) | -14% | More wake-ups of the sender |
| `TCP_WINDOW_CLAMP` of 512 KiB | 0% | |
| `SO_RCVBUF` of 512 KiB; 1 MiB | +2%; +3% | It would cap a long link. The 11% of the first tuning did not repeat |
| Chunks and reads of 2 MiB | -1%, +1%, +2% | |
| Acknowledging every 6 MiB instead of 4 | -5%, -4%, -4% | The receiver runs out of bytes |
| Window of 16 MiB | +1% | |
| Segments aligned to pages with `TCP_MAXSEG` | -2 to -22% | |
| Both ends on one CPU | +11% | It loses 18% of the GB/s, and the library does not place threads |
| Caller-owned memory copied to a ring with non-temporal stores, then spliced | +11% over `sendmsg` | A watermark of 1 MiB gains the same without 9 MiB for each connection. The ring did move 17% more GB/s |

Our main wrong guess was that the copy's cache misses could be bought back. Whatever makes the receiver
faster makes the sender slower, from 80-110 ms per GB to 120-150. A receiver that catches up sends
more acknowledgements, and both ends then work in the socket at once. With no destination at all, the
receiver saved 16 ms per GB and the sender lost 41.

A destination that is 16 bytes off its source's alignment costs 10%, so
[library.md](../docs/library.md#memory) asks for aligned blocks.

## Striped latency

We suspected that the scheduler put a rank and its receive thread on one CPU. It does not: receive
threads waited for a CPU for at most 4% of their run time, and pinning every thread gained nothing. Each
receive thread is simply busy for the whole handoff. A receive buffer of 8 MiB moves transmission to the
sender and saved 12 to 22% of the time, but cost 3 to 4% more CPU time and ends autotuning.
[data-path-socket-buffers.md](data-path-socket-buffers.md) later found a way to keep autotuning.

## Left alone

When a link collapses, the chunks that are already in the socket go first, and other loads on it can
stall and fall back. Smaller chunks would not help, because the socket's buffer is one queue.
