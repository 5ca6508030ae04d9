# The default congestion control, and the cost of a send between hosts

## Problem
0.1.0 forced Reno on data sockets, and 0.2.0 kept the host's algorithm outside loopback. With BBR, an MTU
of 1,500 and no segmentation offload, a fleet refused a fifth of its requests, and none with Reno.

## Measurements
One source and one loader through Python, in two network namespaces on a busy machine. Offload was turned
off with `gso_max_segs 1`. A TUN relay added delay and loss. Medians of 5 alternating runs, in ms for each load.

| Link | MiB | BBR | Reno | Reno until loss |
|---|---|---|---|---|
| veth | 256 | 93 (85-106) | 67 (64-76) | 70 (61-75) |
| veth without offload | 64 | 1,619 (1,547-1,746) | 248 (221-272) | 248 (214-272) |
| The same at 1 Gbit/s, 5 ms queue | 32 | 874 (798-918) | 281 (281-285) | 281 (281-912) |
| 0.3 ms round trip, 0.1% loss | 16 | 70 (57-75) | 214 (206-228) | 64 (54-83) |
| 2 ms, 1% loss | 16 | 80 (73-87) | 2,613 (2,443-2,668) | 84 (77-86) |
| 20 ms, 1% loss | 4 | 90 (78-112) | 4,839 (4,557-6,083) | 80 (74-98) |
| The same, with a new connection for each load | 4 | 382 (341-485) | 4,918 (3,364-5,495) | 466 (401-518) |

## Decision
Neither algorithm is acceptable on both kinds of link. On a host with BBR, a source starts with Reno and
changes to BBR for good after three lost segments. Other algorithms, such as DCTCP, are left alone.

**Wrong guess:** we first meant to choose by round-trip time, but Reno loses at 0.3 ms too.

**What we missed:** Reno fills a deep queue before it loses anything, which brought back
[false verdicts](silence-and-death.md). So 50 ms of queueing also causes the change. With that rule, four
rows were repeated: 59 ms on veth (BBR 69, Reno 60), 233 without offload (1,544; 239), 67 at 2 ms
(71; 2,504), and 514 on new connections at 20 ms (366; 4,513).

So the first load on a long, lossy path takes 20 to 40% longer than with BBR. And a connection never changes
back, which is the 912 ms run above. We did not repeat the fleet's run, and had no network card.

## The source's CPU time
One measurement between machines had 0.2.0 at 7% above 0.1.0. Over veth, in ms for each GB:

| Host's default | Runs of each | 0.1.0 | 0.2.0 | Reno until loss |
|---|---|---|---|---|
| BBR | 12 | 245 (185-284) | 322 (270-375) | 234 (202-289) |
| Reno | 30 | 272 (206-306) | 283 (242-304) | |

BBR explains most of the difference here. Under Reno the paired difference is 5% with a standard error of
2%, but a longer profiled pair gave 224 and 222, with equal samples in the copy and the checksum.

## Passing the consumer's socket stays
`peer_socket.cpp` helps only inside one network namespace. That includes engines that share a machine with
host networking. Without it they would copy, at [1.74 instead of 2.45](revocable-sends.md) GB per CPU-second.
It is the local half of revocable sends, whose other half is `MSG_ZEROCOPY`. The README said that separate
hosts never use it.
