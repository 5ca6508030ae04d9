# The GPU path beside NIXL, Mooncake and a fused kernel

## Problem
The peers had never run from GPU memory, and nobody knew what a kernel that gathers and checksums would gain.

## Method
One H200 with 16 Xeon vCPUs, on 4fa0060, over loopback, with both caches on that GPU. A handoff has 300 MiB of 64 KiB blocks in random order, and every byte
was compared. kvhandoff ran `measure_staged_handoff.py` three times, before, between and after the peers, with five handoffs each. The others ran in a
throwaway harness with the same cache shape, in three rounds of 3 to 15 handoffs in all. So the harnesses differ, and the machine's speed drifted by a quarter.
The peers are the wheels nixl-cu13 1.6.0 and mooncake-transfer-engine-cuda13 0.3.15, and compute no checksums. The 19 tests of `test_gpu_staging.py` passed.

## Results
| All layers final at once | 300 MiB: ms | GB/s | CPU-seconds per GB | 14 MiB: ms |
|---|---|---|---|---|
| kvhandoff, three series | 39.1, 29.4, 32.7 | 8.0, 10.7, 9.6 | 0.79, 0.61, 0.66 | 4.1, 3.6, 3.9 |
| The same between two network namespaces, one series | 31.2 | 10.1 | 0.84 | 3.9 |
| NIXL over TCP, defaults | 631 | 0.5 | 11.1 | 31.7 |
| With 128 KiB segments; pushing | 156; 169 | 2.0; 1.9 | 2.3; 2.9 | 7.7; 9.1 |
| With 2 MiB pages and 1 MiB segments | 102 | 3.1 | 0.87 | 5.5 |
| Mooncake over TCP, defaults | 278 | 1.1 | 2.2 | 14.6 |
| With 8 I/O threads | 204 | 1.5 | 3.4 | 11.2 |
| The same with 2 MiB pages | 60 | 5.3 | 1.3 | 4.9 |
| A prototype with fused kernels and native threads: 4; 8 connections | 26.8; 18.9 | 11.8; 16.7 | 0.43; 0.56 | |
| The same with 4 connections that copy | 24.7 | 12.8 | 0.59 | |
| A bare loop between host buffers: 4 that splice; 4 that copy; 8 that splice | 23.4; 20.4; 14.5 | 13.5; 15.4; 21.6 | 0.38; 0.48; 0.44 | |
| CUDA IPC, for one host only: NIXL; one kernel | 16.1; 1.0 | | | |

| During prefill | ms after the last layer | CPU-seconds per GB |
|---|---|---|
| kvhandoff, three series | 8.1, 7.0, 7.7 | 0.83, 0.70, 0.79 |
| Only the source on the GPU | 5.7 (5.2-7.3) | 0.78 |
| The prototype, with only the source on the GPU | 1.2 (1.1-1.5) | 0.41 |

Against the better peer, kvhandoff is 4.0 to 5.3 times as fast with vLLM's blocks, but only 1.5 to 2.0 times if that peer gets 2 MiB pages.
It reaches 52 to 69% of the faster bare loop with the same four connections.

## What the kernel would gain
The prototype saves 4.5 ms of a 51 ms prompt, and about half of the CPU time. That would meet the target of 5 ms. It would not meet 0.35 CPU-seconds per GB,
because the bare loop alone needs 0.38 on this machine. Its gain is not the kernel's alone: it also has no framing, acknowledgements, leases or Python.

**The kernel is not built,** although these figures favour it. It changes what a checksum covers, and its fault tests need repeated runs on a GPU, which we did not have at hand.
Between hosts the link comes first: 300 MiB take 25 ms at 100 Gbit/s, which hides behind the prefill either way.

## Wrong guesses
- We had estimated 22 to 45 GB/s for TCP on 4 to 8 connections. It is 13 to 22.
- We had expected splicing to beat copying. On this Xeon it saves CPU time, and is slower.

## Host memory, for comparison
docs/benchmarks.md has a series of `compare_peers.py` on idle CPUs, with f2e48db. An earlier one shared two of its eight CPUs with a test that took 30% of their time.
With 2 MiB pages, kvhandoff, NIXL and Mooncake then moved 14.1, 9.5 and 12.0 GB/s, or 2.78, 1.80 and 1.75 GB per CPU-second. With 64 KiB pages, they moved 12.1, 8.9 and 5.0, or 2.24, 1.43 and 0.82.
