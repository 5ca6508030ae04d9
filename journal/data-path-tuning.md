# Tuning the data path

## Problem

The first version moved 2.70 GB per CPU-second where a bare `vmsplice` and CRC32C loop moved 3.30.
`perf` showed 2% of the I/O threads' time in our own code, 9% in CRC32C and 88% in the kernel. So
only the number of system calls and wake-ups could close the gap.

## Options, each alone

Four pairs on 8 CPUs of a busy Zen 5 guest. GB per CPU-second, medians of 3 alternating runs.

| Change | Before | After | Kept |
|---|---|---|---|
| Acknowledge every 4 MiB instead of every chunk | 2.70 (2.68-2.72) | 2.95 (2.89-3.09) | yes |
| Read 1 MiB at a time instead of 256 KiB | 2.70 | 2.96 (2.90-3.04) | yes |
| Both | 2.78 (2.67-2.79) | 3.02 (3.02-3.24) | yes |
| Read 128 KiB at a time | 2.70 | 2.66 (2.58-2.69) | no |
| Chunks of 2 MiB, 4 MiB | 2.70 | 2.84, 2.91 | no: they gain by acknowledging less, and delay other loads |
| Window of 2 MiB, 4 MiB | 2.70 | 2.49, 2.64 | no |
| Window of 16 MiB, after both changes | 2.93 (2.88-3.05) | 3.22 (2.94-3.43) | no: it doubles what a small load waits behind |
| `SPLICE_F_MORE` | 2.70 | 2.76 (2.71-2.81) | no |
| `SO_RCVBUF` of 512 KiB, after both changes | 2.93 | 3.25 (3.14-3.61) | no: it lowered GB/s, and would cap a link with a longer round trip |
| `SO_SNDBUF` limited to 208 KiB, as a stock `wmem_max` would | 2.93 | 2.25 (2.25-2.41) | no: this is why the buffers stay autotuned |

The consumer does not know the window, so the source marks the chunks that need no acknowledgement.

We had guessed that reads must fit the 1 MiB L2 cache for the checksum to be cheap. ISA-L's CRC32C
runs at 30 GB/s from L2, 29 from L3 and 25 from memory, so it is bound by computation, and the larger
read wins. For the same reason, fusing the source's checksum with the producer's write saves under 2%
of the total. XXH3 runs at 40 GB/s, which would save 3%; we kept CRC32C, whose streaming state is one
integer.

## A second machine disagreed

On an idle Zen 3 guest, eight pairs on 16 CPUs are bound by memory bandwidth: 16 `memcpy` processes
reach 32 GB/s. There we reached 1.74 (1.60-1.98) against the loop's 2.5 (2.3-2.5), and hardly
anything mattered:

| Change | GB per CPU-second |
|---|---|
| Acknowledge every chunk | 1.60 (1.51-1.69) |
| Read 256 KiB at a time | 1.81 (1.73-1.82) |
| Window of 4 MiB, 16 MiB | 1.55, 1.60 |
| No checksum at all | 1.78 (1.59-1.81) |
| 4 KiB pages | 1.56 (1.52-1.63) |
| 64 KiB blocks, 16 in a system call | 1.50 (1.48-1.59) |
| 64 KiB blocks, one in a system call | 1.38 (1.33-1.45) |

We suspected the loop's constant bytes, and our benchmark's untimed phases. Varying bytes did not
slow the loop (tried on Zen 5), and leaving out those phases did not speed us up. Pinning each pair to
two CPUs gave 2.04 against 1.84, which points at where the scheduler puts threads that sleep often.
The rest of that gap is unexplained.

## Sharing a link

With round-robin chunks, a small load got one fifth of a link that it shared with four 11 GB loads.

| Median, ms | Alone | Round-robin | Fewest bytes left first |
|---|---|---|---|
| 4 MiB | 1.1 | 5.9 | 4.0 |
| 32 MiB | 8.0 | 33.2 | 9.8 |

Strict priority could starve a large load into a stall, and a fixed share would multiply its wait on
a slow link. So a read that has waited 20 ms goes first, and under congestion the order is
round-robin again. What remains is the window that is already in the socket.

## I/O threads

One thread receives about 5 GB/s. A handoff of 300 MiB striped over 8 ranks takes 59.7 ms with one
receive thread, 18.9 with four and 11.9 with eight.

## What is left

The receiver's copy and its checksum are under half of the time. The rest is the kernel's work for
each 4 KiB page and each 64 KiB packet, and the bare loop pays it too. Going clearly beyond that loop
takes another transport. [data-path-wake-ups.md](data-path-wake-ups.md) has the attempts.
