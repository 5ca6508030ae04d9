# A backlog of posted tasks delayed every timer and socket of its loop

**Found by** a language model that read the code. One turn ran all posted tasks, so heartbeats, lease renewals and stall checks
waited for the sum of them.

**Fix.** The tasks yield after 2 ms, and continue in order after the ready sockets and timers. A backlog then gets as much time
as those have taken. With a fixed slice, busy sockets could post tasks faster than they run, and the queue would have no bound.

**Not chosen.** A second queue for urgent tasks would break the order on which `run_and_wait` and destructors rely.
One long task or socket handler still blocks the loop, so bulk work has to be posted in parts.

**Test.** `EventLoopTest.TimerOvertakesABacklogOfTasks`.

**Cost.** One reading of the clock for each task, and one `epoll_wait` for each 2 ms of backlog.
