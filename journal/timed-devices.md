# Timed devices

## Problem
A fake device burned one core for each GPU. The target fleet has 712 devices, so fleet runs on one
machine shortened prefill to 2 ms, and the policy was never measured with real prefill times.

## Options
| Option | Result |
|---|---|
| A compute thread that sleeps, with the 5 ms steps of CPU devices | In a prototype the ranks alone needed 15 cores for their wake-ups, and filled the machine. |
| The same with 40 ms steps | It ran. But each step wakes two threads, and after a pause the thread finished its queued work at once. |
| A timer of the I/O thread, with steps of 2,048 tokens | Chosen. A step is one wake-up, and the class has no clock of its own, so it is tested in virtual time. |

A step's kernel runs on the I/O thread if it writes at most 4 MiB. Larger steps would delay
heartbeats, so a thread writes them while the timer runs.

A job starts when its predecessor should have ended, not when the timer fired, so timer latency does
not add up. That correction is limited to 10 ms, because a pause would otherwise cost no device time.

2,048 tokens are vLLM's smaller default budget for a step, and take 225 ms. Two steps are queued, as
with its asynchronous scheduling. The four of a CPU device would delay an urgent prompt by 900 ms.

## Cost
The target fleet's 712 devices ran once on 6 CPUs, with 256 bytes for each token and 1,000 turns/s offered.
That was too few CPUs: 13,962 of 25,020 turns were served, all correctly, and the rest refused. Ranks used
4.0 ms of CPU time for each served turn, and decode workers 4.3 ms, transfers and heartbeats included.
On CPU devices the prefill alone costs 264 ms.
