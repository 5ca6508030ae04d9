# The scheduling class of fake compute

## Problem
Fake compute must never starve the I/O threads, as a GPU would not. The first version used
`SCHED_IDLE`. With it, even the fastest tenth of full-size prefills took 1.4 to 1.5 times their CPU
time, although cores were free. The kernel treats a core that runs only `SCHED_IDLE` threads as idle,
so it wakes the sending and receiving threads there, and they preempt the prefill that feeds them.

## Options
Wall time over nominal time of prefills above 100 MB. One run each, on a machine that had other work,
so the rows are indications only.

| Class | p10 | p50 | Run |
|---|---|---|---|
| `SCHED_IDLE` | 1.51 | 1.88 | faults, 20 CPUs |
| `SCHED_IDLE` | 1.42 | 1.72 | no faults, 20 CPUs, cold pools |
| nice 19 with `SCHED_BATCH` | 1.32 | 1.64 | no faults, 20 CPUs |
| nice 19 (chosen) | 1.03 | 1.26 | faults, 32 CPUs, touched pools |

We first blamed the scheduler for a fault goodput of 60 to 80% in these runs. That guess was mostly
wrong: the main cause was first-touch page faults (pool-sizing.md). Nice 19 stayed because it was no
worse in any run, and it has five times the weight when other work saturates the machine.

## Local prefill goes first
A fallback has lost up to 300 ms already, and a 900 ms prefill that runs at half speed misses the 1 s
target by that alone. So a decode worker's compute has nice 10, which is 7 times a rank's weight and a
ninth of an I/O thread's. We ran 16 ranks and 20 workers on only 20 CPUs, once each, with 15 faults.

| Workers' nice | Local prefill over its nominal time: p50, p90, p99 | The same on ranks | Decode's read, p99 |
|---|---|---|---|
| 19 | 1.08, 1.87, 3.76 | 1.12, 1.30, 1.56 | 104 ms |
| 10 (chosen) | 1.07, 1.29, 2.37 | 1.13, 1.31, 1.57 | 81 ms |

Fault goodput was 100% in both. It matters only where fake devices share CPUs.

## A thread that rarely runs
- It shares no lock with the I/O thread. Asio's `post` wakes the loop while it holds a mutex, so a
  preempted caller would block heartbeats. Both directions use lock-free queues instead.
- A killed process closes its sockets when its last thread exits. On saturated CPUs that took longer
  than the heartbeat timeout (430 ms), so the thread unshares its descriptor table when it starts.
