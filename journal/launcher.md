# Running 783 processes from one launcher

## Problem

The target fleet is 64 pods of 8 ranks, 200 decode workers, 4 gateways and 3 trackers: 783 processes
with the supervisors. It has to start in seconds, restart any node at its old address, and leave
nothing running after SIGKILL of the launcher. The launcher is also a class inside the load
generator, which has its own threads and children.

## Decisions

The alternatives were rejected by reasoning, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Cleanup after SIGKILL | `PR_SET_PDEATHSIG` with SIGKILL, set on one dedicated thread's children, because the signal follows the creating thread. | A pipe that nodes watch: a stopped process cannot react. Cgroups and PID namespaces need privileges. |
| Creating processes | `vfork` and `exec` for nodes; plain `fork` for ranks, which saves 512 dynamic links. | `posix_spawn` cannot set the death signal. `fork` copies the load generator's page tables. |
| Noticing an exit | End of file on a pipe that a pod's processes share, then `waitpid` on its process group. The same pipe carries pids and readiness. | A SIGCHLD handler is global to the host program. pidfds need one more descriptor for each rank, opened after a race. |
| Terminal signals | One process group for each pod or node. | `setsid`: each session is a scheduler autogroup, so fake compute at idle priority would get a full share against other nodes' I/O threads. |
| Stable addresses | Bind each port without listening, and keep the socket. A dead node refuses connections, and no outgoing connection takes its port. | Passing a listening socket: a dead node would accept connections, hiding the most common evidence of failure. |
| Readiness | Each node reports when its own gauges show the whole fleet. | Polling 719 admin ports from the launcher. |

## Measurements

On 32 virtual CPUs shared with compilers (load average about 18), one run each, with
`--kv-bytes-per-token 256 --block-bytes 65536`:

| | |
|---|---|
| Ready | 2.8 s; 1.0 s with `--prefault-bytes 0` |
| Stop, with one pod paused | 0.23 s |
| Launcher CPU | 0.22 s to start, and no tick in 2 s of idling |
| All nodes, idle | 1.8 cores and 5.7 GiB (PSS), of which 4 GiB is prefault |
| SIGKILL of the launcher, with one host paused | all 783 had exited when checked 0.5 s later |

After SIGKILL the nodes remain zombies until init reaps them, which a container's init may do late.
On an orderly stop the launcher is a subreaper and reaps the ranks itself.
