# Destroying a queue pair blocked the event loop for seconds

**Found by** a language model that tested the RDMA transport. After a port went down, Soft-RoCE's `ibv_destroy_qp` waited 2.5 s
for packets in the neighbor queue. A healthy source sent no heartbeats and was declared dead. A consumer kept a stalled load from
another source for 3.1 s.

**Cause.** That call is the only fence that stops a device, and it ran on the loop so that memory was safe to reuse on return.

**Fix.** A thread of its own runs the fence, and a `FenceQueue` holds what depends on it. The source resends at once, because
that only reads the blocks, but recycles and releases none that the link has carried. The consumer delays the result of a load with
posted receives, and its request for the resend, because the device could overwrite verified bytes. A load that stalls meanwhile
ends as `consumer_stalled`. Destroying a `Source` or `Loader` still waits for the device.

The setup thread was not used: a burst of new links would delay every cancellation.

On Soft-RoCE, the source's loop then blocked for at most 0.02 s, with no fallback or verdict, and the other source's load ended after 1.0 s,
which was its silence timeout (3 trials each).

**Tests.** `SlowFence.*` block the verb. `RdmaFence.*` are unchanged, and still catch a missing fence.

**Cost.** One more thread for each loop with RDMA. Fences run in order, so a slow one delays later ones. A load with posted
receives still ends only after its fence, however long that takes: promise 4 precedes promise 3.
