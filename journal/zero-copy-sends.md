# Zero-copy sends

## Problem

A copying sender reads each cold byte and writes it to a socket buffer, and the receiver copies it
again. `bench-transfer --memory copied` gives 1.7 GB per CPU-second, and a bare `vmsplice` loop 3.0.

## Options, each alone

Four pairs on 8 CPUs of a busy Zen 5 guest, 2 MiB blocks, loopback. Medians of 3 alternating runs.

| Send path | GB/s | GB per CPU-second |
|---|---|---|
| **`vmsplice` and `splice`** | 16.8 (15.2-19.1) | 2.93 (2.88-3.05) |
| `sendmsg` | 9.6 (9.5-9.6) | 1.78 (1.72-2.02) |
| `MSG_ZEROCOPY` | 7.8 (7.4-8.0) | 1.20 (1.20-1.24) |
| io_uring `SENDMSG_ZC` | 7.7 (7.1-7.9) | 1.41 (1.38-1.43) |
| `vmsplice` from 4 KiB pages | 11.4 (11.2-15.6) | 2.89 (2.69-2.90) |
| `vmsplice` with BBR instead of Reno | 9.4 (9.0-11.5) | 1.72 (1.64-1.93) |
| `sendmsg` with BBR | 7.9 (7.8-7.9) | 1.53 (1.52-1.54) |

`MSG_ZEROCOPY` and io_uring are slower than a plain copy here. The kernel copies such pages when a
packet is delivered locally, so they pay for pinning, the copy and the notification. Both were short
prototypes that drained their notifications and ignored them, and were not kept. On a network card
they should not copy, and their completions would be a release proof for caller-owned memory. No
card was available, so that is unmeasured.

Congestion control matters as much as the copy: BBR takes away nearly all that `vmsplice` gains. So
data sockets select Reno. Huge pages are worth 13% with eight pairs (2.96 against 2.60).

## One pipe for each event loop

`splice` needs a pipe. One for each connection would cost two descriptors and 1 MiB of the user's
64 MiB pipe quota, and a rank serves 200 consumers. It would also hold bytes that `write_some` had
already reported as written. So all connections of a loop share one pipe, and what the socket does
not take is spliced to `/dev/null`. That drops page references and copies nothing.

We expected this repeated work to be expensive, because the 8 MiB window exceeds the 4 MiB send
buffer. It is not: with `SO_SNDBUF` large enough for the window, the figure was 3.06 against 2.93,
within the noise. More runs later showed [a gain of 3%](data-path-wake-ups.md), from fewer wake-ups.

Writes below 32 KiB are copied; that threshold is an estimate and was not tuned. All writes are
copied if the pipe cannot be enlarged, which happens to an unprivileged user past the quota.

## What it costs in safety

On one host, the consumer's receive queue points at the source's pages until the consumer reads
them, even after the source has closed its socket. `BorrowedPayloadTest` shows a slow reader
receiving the next request's bytes, and receiving its own once `detach_blocks` has replaced the
pages. The checksum would catch the first case, but the promise is that the buffer is not reused.

Only the pool's pages can be detached. Caller-owned memory is therefore copied by default, at 1.66 GB
per CPU-second against 2.96. `borrow_caller_memory` takes the faster path, and then a paused consumer
holds the offer's memory for as long as it stays paused.

That changed later: see [revocable sends](revocable-sends.md).
