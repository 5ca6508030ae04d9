# From a staged load's last byte to its first step

## Problem
With asynchronous scheduling, vLLM gives a worker step *k* + 1 while the device runs step *k*. The worker
polls its loads at once, and the result travels with that step's output, two steps later. So a load's
end, progress or failure was two to three steps old when the scheduler and the agent saw it.

The lower bound is the next output: half a step on average. A load whose prefill has already ended also
waits for the output of the step that started it, which is just under two steps.

## Each change by itself
`tests/connector/measure_staging_steps.py`: one page, a simulated device with 40 ms steps, a busy machine.
Each cell has the median and the maximum of 30 loads, in steps. The versions ran in turn in three
parallel series; the last row ran afterwards.

| | Prefill has ended | Load waits for prefill | Another load starts meanwhile |
|---|---|---|---|
| b104c65 | 2.92; 3.92 | 3.48; 3.94 | 3.50; 3.94 |
| Each part is copied when it is verified | 2.88; 2.93 | 2.48; 2.93 | 2.49; 3.65 |
| Ranks report to a `LoadCollector` | 1.88; 2.98 | 0.59; 0.96 | 1.28; 1.85 |
| Device waits have their own thread | 1.90; 1.94 | 0.47; 1.01 | 0.58; 0.93 |
| Four connections | 1.87; 1.91 | 0.55; 1.05 | 0.55; 1.03 |

**Reports.** Only a load that succeeded on every rank, and that the agent still wants, ends early. The
workers report it to vLLM as before, because `MultiConnector` keeps its own account, and the scheduler
drops that repetition. A failed load frees its pages through the step's output alone: its repetition could
be mistaken for the end of the second attempt. vLLM 0.36 can poll between steps, but 0.33 cannot.

**The device wait stays.** vLLM defers a free until the step's output, but a draft model's pass is queued
after that output's copy, and may still write the page.

**One call for all layers.** Each PyTorch call releases the GIL. Beside a thread that holds it for 1 ms
at a time, one page of 32 layers took 10.5, 14.8 and 17.5 ms with a call for each layer, and 2.2, 3.7 and
3.7 ms with one strided view (medians of three runs, CPU tensors). Without that thread both take 0.4 ms.

**Connections.** `measure_staging_rate.py` with 512 MiB; the medians of three alternating runs, in ms:

| Connections | With the copies, on the CPU | With the copies removed, which is nearer to a GPU |
|---|---|---|
| 1 | 163, 173, 269 | 113, 129, 145 |
| 2 | 156, 157, 166 | 88, 97, 109 |
| **4** | 163, 168, 175 | 84, 92, 93 |

The sender still has one thread for checksums and one for its sockets.

**Not built: a native copy thread and allocator.** It could save the remaining 2 to 3 ms of GIL waits, a
tenth of a step, but needs CUDA calls that we had no GPU to run. The allocator is not on this path.

## Failures
We guessed that the step's delay was why [dropped data and a slow link](connector-parts.md) took up to 514
and 990 ms to be abandoned. A run on real vLLM (CPU, 8 minutes, 77 faults) turned the direct reports on
for every other fault. All 329 completed responses were right. The times count from the start of the fault.

| Fault | Reports | Requests | Median; maximum, ms | Over 400 ms |
|---|---|---|---|---|
| Dropped data | with each step | 18 | 344; 932 | 2 |
| | direct | 16 | 362; 550 | 4 |
| Slow link | with each step | 16 | 290; 1,694 | 3 |
| | direct | 15 | 304; 754 | 5 |

So the guess was mostly wrong, because this decode instance was seldom in a long step. The connector's share,
from a rank's failure to the fallback, did fall from at most 253 ms to at most 7 ms. The rest:

- Installing the packet filter took 45 to 223 ms. After that, the maximum with direct reports was 334 ms.
- Three of the five late slow links were abandoned 75 to 110 ms after their prefill ended. In the other two,
  the gateway decided after 518 and 549 ms, although prefill had ended. We did not find out why.
- Commands still reach a worker with a step. The 932 ms are a load that started 630 ms after the fault.

## Two processes, still without a GPU
At 7517548, 12 cases passed between two worker processes with Python 3.12, PyTorch 2.11 and CPU tensors:
five cache shapes, a previous request's writes, 24 cancelled loads, 12 cancelled offers whose pages a load
reused, and two pauses of each side during a transfer. A paused consumer's load had to fail, and the other
cases compared every byte of the decode cache. CPU copies are synchronous, so this says nothing about
streams, events or `cudaHostRegister`. No GPU was available, so the cases are not committed.

## What went wrong
- The first column read 0.9 steps at first. Nagle's algorithm in the test's relay had delayed the last byte.
- The audit of loaded pages failed on each last page: it hashed them after the step that now uses them.
- `test_gpu_staging.py` no longer matched the connector, and nobody saw it because it is skipped.
  `measure_staging_rate.py` runs its helpers without a GPU.
