# Decode steps and measured costs on a decode worker

## Problem
Decode cost no device time, so local prefill could never disturb a running stream. Admission trusted
nominal costs, so accepted requests failed on untouched memory and on busy CPUs.

## What a step costs
Ranks and workers can outnumber the CPUs, and other programs can take them. With a busy loop on each
CPU, a worker's compute thread gets a tenth of one, in slices about 30 ms apart.

| A step of 20 ms is | With the busy loops |
|---|---|
| CPU time, like prefill | Not built: it would take 200 ms, and every stream would be late. |
| Wall time from when the thread starts it | It needs two slices. 19 steps took 1,220 to 1,430 ms instead of 950, and an accepted request ended late. |
| **Wall time from its submission** | 19 steps took 970 to 1,230 ms, and no request was late in two runs. |

The thread spins meanwhile, and a step interrupts prefill, so local prefill loses 40% of the device
either way. A GPU's step does not depend on the host's other threads, so this is the truer model too.

## What admission measures
- **Speed.** Chunks are measured in batches of 125 ms, and the margin is twice the mean deviation. We
  avoided the standard deviation by arithmetic: one 200 ms pause among a second of 5 ms chunks would
  make the bound about 7 times the nominal time, against 2 times.
- **An idle device.** Fallbacks are rare, so there is usually nothing to measure. A probe of 14 ms
  each second costs 1.4% of the device. The same timer finds a hung device.
- **First touches.** A reservation is at least the time of the page faults in its untouched blocks, at
  the rate that prefaulting showed. It does not count that they slow down other requests' work.
- **Hosts that fail together.** Busy CPUs slow every rank at once, and a reserve for one host is then
  too small. So the schedule reserves for all hosts unless a handoff was just delivered. At first
  that case also assumed the worst moment of failure, and a cold burst over 16 gateways completed 36
  requests instead of more than 40. It now assumes only that the cause exists already.

## Admitting once
Only the ranks know their queues when several gateways place a burst at the same moment. The old
worker reserved on the gateway's estimate, and could refuse after all when the ranks answered. Now
nothing is reserved until the tickets arrive, and that one decision uses the ranks' own figure. A
check with empty queues comes first, so that most refusals cost no RPC.

## Long work and short work
A rank lets a job overtake those whose deadline is over 1 s later, and a worker's schedule is in
deadline order. That was not enough: when the measured speed dipped, one 50,000-token reservation
became infeasible, and up to half of the 30-token requests before it were refused. Work that takes at
most 1% of a later request's time is now admitted regardless.

## Bounded work
Each decision is one pass over the reservations. With 4,096 stalled handoffs on one worker, the
longest event takes 10 ms; it took 1,171 ms when each handoff was tested against a copy of the schedule.
