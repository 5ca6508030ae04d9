# The UCX transport

The transport now [copies every segment](bugs/reset-taken-for-release-proof.md) and uses [only shared
memory](bugs/ucx-unguarded-ports.md). This page describes it before those changes.

## Problem

UCX completes operations asynchronously and lets a peer read memory by address. `Stream` promises
that a read never touches its buffers after it returns, that a read error proves the peer has stopped
reading, and that no peer can block the loop. The version is Debian's 1.13.1.

## Decisions

| Decision | Alternative | Why |
|---|---|---|
| One worker for each connection | One for each loop, as is usual | Destroying the worker ends every transfer without the peer's help. A shared worker also shares one shared-memory queue, which a sender that is paused or killed in mid-write would block for all. The price is milliseconds and descriptors for each connection. |
| Messages and the order of segments on a TCP socket | Everything through UCX | Shared memory notices a dead peer only by a 20 s keep-alive. The socket ends at once, and its end is the release proof. Authentication also finishes before the source gives UCX a peer's address. |
| Tagged rendezvous | `ucp_get_nbx` | In 1.13's default protocols, `get` does not select cross-memory attach. Over TCP it is emulated by a handler that serves any address. |
| Only the receiver moves borrowed bytes (`RNDV_SCHEME=get_zcopy`) | `auto` | With `put`, a source that resumes after a pause would write into a consumer that has long reused the memory. |
| Copied payload is sent as a vector | A contiguous staging buffer | The peer would read that buffer by address, possibly after it was freed. |
| `dlopen` | Linking | libucs installs signal handlers when it is loaded. |

The alternatives were judged from UCX's source and were not built.

## Speed on one host

Four pairs on 8 CPUs, next to a bare `process_vm_readv` and CRC32C loop at 26 to 28 GB/s and 7.2 to
7.6 GB per CPU-second. Each row includes those above it.

| Step | GB/s | GB per CPU-second |
|---|---|---|
| Every segment through a bounce buffer (one run) | 14.4 | 4.71 |
| Cross-memory attach writes straight to the destination | 18.7 (18.5-19.3) | 3.99 (3.95-4.06) |
| Acknowledge every 4 MiB | 19.2 (17.9-19.6) | 4.40 (4.17-4.57) |
| Neither side arms its worker between segments | 23.2 (21.3-24.0) | 5.80 (5.20-6.00) |
| One system call for each 1 MiB segment | 24.4 (21.2-25.8) | 6.03 (5.42-6.04) |

Removing the copy raised the throughput but, against our expectation, not the efficiency. `perf`
showed 16% of the time in wake-ups: each finished segment woke the source, which had nothing to do.

A direct receive is safe only if it cannot wait for the peer. So it needs an endpoint with a
cross-memory-attach lane, a loopback address, and one finished segment. If it does not complete after
all, the worker is destroyed before the read returns. RDMA and UCX's TCP always use the bounce buffer.

Scattered 64 KiB blocks reach only 2.23 GB per CPU-second, less than plain TCP, because each block is
a rendezvous of its own.

Fewer acknowledgements and smaller segments [gained nothing](data-path-socket-buffers.md#not-kept).

## Failures on the way

- The receiver first had no endpoint of its own, since it sends nothing. Destroying its worker during
  a receive then failed an assertion in UCX. Only a forced close of an endpoint cancels a receive.
- `ucp_config_modify` expects `MM_ERROR_HANDLING`, but `CONN_NB` without a prefix, and only warns about
  a wrong name. Until we noticed, shared memory was unused.
- **A stale address reached another connection.** The pause test aborted a consumer in 2 of 40 runs.
  A resumed rank read the greeting of a connection that had since closed. UCX names POSIX segments
  `/proc/PID/fd/N`, and that descriptor by then belonged to another worker's queue. Segments now have
  unique names, and System V segments are the default because they do not outlive a killed process.
  A TCP port can be reused in the same way, so tags start at a random value for each connection.
  UCX still logs an error for each stale greeting.
- **Closing during an endpoint's setup aborted the process.** A tracker died in one system test of
  about 200, and a loop that closes either side just after the first write then aborted in 11 of 12
  processes. UCX 1.13 asserts if an endpoint ends while its reply to the setup request is queued,
  which it is until that side's own TCP connection is acknowledged. Our first guess, that both sides
  connecting at once caused it, was wrong: connecting later still aborted in 12 of 12. Now the
  receiver connects first and sends an empty message, and only then does the sender request the
  setup. That passed 34,560 closes, with each process in its own network namespace.
- **Not solved:** in one shared namespace, that loop left 25,000 of the 28,000 ephemeral ports in
  TIME_WAIT and still tripped two assertions. We attribute them to late connections reaching new
  workers on reused ports. The receiver has since checked that the socket is open before it connects,
  which narrows that window but cannot close it.
- A source whose data path is frozen cannot see its consumer close, so it keeps those blocks until the
  freeze ends. Over TCP it detaches them. That is the price of one-sided reads.

## Newer versions

From UCX 1.17 on, `ucp_config_modify` passes a setting to a transport only if it has that transport's
prefix, and earlier versions only if it has none. Four of ours were silently ignored, so a connect
blocked the I/O thread for 3 s in the test, and 1.20.1 began to reject them. The library now chooses the
spelling by version. The transport's unit tests pass on 1.13.1, 1.14.1, 1.15.0, 1.16.0, 1.17.0 and 1.22.0.
On 1.20.0, UCX's TCP transport reports "no route" to an address that is not ours, before and after this
change, so its loopback tests fail. We did not refuse that version, because the failure is a clean fallback.
