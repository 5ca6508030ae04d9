# The size of the receive buffer

## Problem

The library was at 89% of the bare loop for each CPU-second, and a striped handoff kept each receive
thread busy from start to end. [The last attempt](data-path-wake-ups.md) had seen that the receive
buffer moves both figures, but had rejected `SO_RCVBUF` because it ends autotuning.

## Method

Five Zen 5 guests with 8 CPUs, four pairs on each, loopback, variants in shuffled order. Ideas were first
tried in a standalone loop that switches variants every 100 ms within the same processes. Its paired
ratios are good to about 3%. Two runs of `bench-transfer` differ by 10 to 40%.

## What differs from the bare loop

| For each GB | Library | Bare loop |
|---|---|---|
| Packets | 17,200 | 18,800 |
| Context switches | 870 | 940 |
| Share of the kernel's copy, CRC32C and wake-ups | 33%, 10%, 3.6% | 32%, 11%, 2.8% |
| Bytes in the receive queue (`ss`) | 0.6 to 4.6 MB | Not captured |
| Window that the sender sees | 1.1 to 2.5 MB | Mostly 0.3 MB |

**Wrong guess:** we expected more system calls or wake-ups. There are no more wake-ups, and the standalone
loop with the library's framing, `epoll` and window is within 3% of the bare one. But autotuning grows
the library's receive buffer to as much as 5.4 MB. While the buffer has room, the sender's thread
transmits. When it is full, the receiver's thread does, as it acknowledges. We infer that the second is
cheaper because each packet is then built and consumed on one core.

## Decision

Neither size is best for everything, so there are two.

**A loopback data connection pins its buffer at 4 MiB,** half a window. Only there can both ends' work
share a core, and only there is the round trip known to be short. A host whose `rmem_max` is below
2 MiB keeps autotuning. Between hosts nothing changes.

| GB per CPU-second, medians | Runs of each | Before | After | Bare loop |
|---|---|---|---|---|
| Guest 1 | 19 | 2.86 (2.68-3.12) | 2.93 (2.78-3.30) | 3.1 (2.8-3.3) |
| Guest 2 | 18 | 2.75 (2.35-3.41) | 2.91 (2.27-3.30) | 3.0 (2.7-3.4) |
| Eight pairs on 16 CPUs | 5 | 2.76 (2.70-2.85) | 2.83 (2.78-3.08) | 3.0 (2.8-3.1) |

GB/s did not fall. Buffers of 0.5 and 1 MiB lost up to 12% of the GB/s and gained nothing, and 2 MiB
gained about as much as 4.

**A stripe that is received in parallel with others grows its buffer** beyond the window. A caller who
spends several threads on one load prefers latency. The kernel grows a buffer to fit `SO_RCVLOWAT`, so we
raise that option for a moment. Autotuning stays on, the limit is `tcp_rmem` and not `rmem_max`, and
the source's window still bounds the bytes in the socket.

| One handoff, 37.5 MiB for each rank, ms | Runs of each | Before | After |
|---|---|---|---|
| 4 ranks, guest 1 | 14 | 12.2 (11.3-12.9) | 10.4 (10.1-11.9) |
| Guest 2 | 17 | 9.4 (8.8-10.1) | 8.2 (7.8-9.5) |
| Guest 3, whose host was busy | 11 | 17.4 (11.2-22.2) | 12.6 (9.5-18.7) |
| Guest 4 | 15 | 10.7 (9.8-20.8) | 9.5 (9.0-14.5) |
| Guest 5 | 15 | 10.2 (9.4-14.3) | 9.4 (8.1-12.1) |
| 8 ranks on 16 CPUs of a busy machine | 5 | 14.5 (14.0-15.6) | 13.7 (13.3-14.9) |

It costs 2 to 5% more CPU time. With 16 connections on 16 CPUs, where no core is spare, it changed
nothing: 35.9 GB/s before and 36.4 after, in 11 runs each. The gain on a network card is unmeasured.

A review noted two limits, which we did not measure. Pinning the buffer before `connect` fixes the window
scale, and Linux before 5.14 cannot unpin it, so a striped load on loopback may not get its whole buffer.

## Not kept

| Option | Result |
|---|---|
| Striped, with the large buffer: acknowledging every 2 MiB; a window of 4, 16 or 40 MiB; reads of 256 or 512 KiB; a watermark of 64 or 128 KiB | None was sooner in repeated series |
| 16 ranks and threads instead of 8, as a bound for two connections to each rank | 11.9 ms against 11.0 |
| No checksum at all, as a bound for moving it to another thread | 8.8 ms against 9.2 |
| Starting CRC32C at a cache line, which the 4 KiB read with each header prevents | 0% in 59 runs |
| Checksumming a read from its end, which is still in the L2 cache | -1 to +2% |
| 16 reads in each turn of the loop instead of 4 | No difference |
| UCX: acknowledging every 7 MiB instead of 4 | +3% in four series; then -2%, +2% and -1% in three longer ones |
| UCX: a window of 16 MiB | +2%, +8%. It doubles the blocks that a paused consumer holds |
| UCX: segments of 512 KiB; 256 KiB | +7%, -1%, -1%; -23% |

UCX stays at 76 to 85% of its bare loop on these guests. That loop reads its own process's memory and
has no second side. Our source alone takes 7% of the time, mostly to wake up for acknowledgements.

## Copied memory

Scattered 64 KiB blocks cost no more than 2 MiB blocks (2.01 against 2.03 GB per CPU-second, and 1.69
against 1.75), and are at 92 to 95% of a standalone loop that also copies. What separates them from
borrowed memory is the sender's copy, which takes its thread from 90 ms for each GB to 300.

| Option in the standalone loop | Change |
|---|---|
| Non-temporal stores into a ring, then `vmsplice` | -4%, -24%, -6%. The sender saves 30 to 70 ms for each GB, and the receiver loses 90 to 150 |
| The same with `memcpy` | -6% |
| Prefetching 256 KiB to 1 MiB of the source before each send; only the start of each block | -6 to +2%; -4%, 0% |
| Padding headers, so that the kernel's copy is aligned | 0% |
| A window of 2 MiB, so that the socket's pages stay in cache | -2%, -1% |

## Beside the previous commit
On 16 CPUs, alternately: the default went from 2.96 (2.82-3.15) to 3.17 (2.72-3.46) GB per CPU-second in 5
runs. In 4 runs each, copied memory went from 1.54 to 1.52, BBR from 1.67 to 1.71, and scattered 64 KiB
blocks from 2.31 to 2.37. The same receive buffer gave NIXL 1.54 instead of 1.50, so the comparison uses it.
2.5 times NIXL would be 3.85 in that series, which is above the bare loop's 3.40.
