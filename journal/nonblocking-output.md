# Output that never blocks

## Problem

With standard error on a pipe that nobody read, no role exited on SIGTERM or SIGQUIT: the log's
destructor joined a thread that was blocked in `write`. The supervisor printed its message directly, so
a pod with a crashed rank stayed too. The event file was written on the I/O thread, one `write` for
each event, so that lines survived SIGKILL. With that file on a full FIFO, a rank stopped serving. All
of these were reproduced as tests first.

## Options

Only the last was built; the others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| `O_NONBLOCK` | Regular files ignore it. On standard error it changes a file description that the parent shares. |
| A mapped file | It survives SIGKILL, but a page fault on a stalled disk blocks just as `write` does. |
| A non-blocking pipe to a helper process | It survives SIGKILL of the node, but not of its container or process group, and it doubles the process count. |
| A thread, and the caller waits for it unless it is known to be stalled | Two context switches for each event on the I/O thread, and under CPU saturation the wait is a scheduling delay. |
| **A thread with a bounded queue, which is detached at exit if it is blocked** | Chosen, for the log, the event file and the launcher's output alike. |

## What it costs

SIGKILL now loses the events of about the last millisecond. The checker already allowed 250 ms between
an action and its event, because a process can be killed between the two, so no rule changed. A
150 s random-fault run with 73 fault steps, 15 of them kills, had a complete record after
the change.

The first line of a batch sets a timer that wakes the thread 1 ms later. At first the producer woke it
with a `futex` call, and it slept only after large batches. A rank's few events then woke it 3 times for
each turn. [turn-cost.md](turn-cost.md) has the CPU time of both designs.

## Details that matter

- Writes are cut at line ends into pieces of at most `PIPE_BUF`, because the ranks of a pod share one
  standard error.
- After a short write, the rest of that line is written first when space returns. So a full disk cuts
  only a file's last line, which is the one that `report` tolerates.
- Rotation is noticed by comparing inodes before each batch, not by SIGHUP. It then needs no
  `postrotate` script, which would have to find every rank of a pod.
