# A starved consumer abandoned loads whose bytes had arrived, and the pod got the blame

**Found by** a language model that read the code after 414 loads had gone 2.0 to 4.1 s without payload in the roll of the
[agents' fleet](../large-scenarios.md). Simulated pauses confirmed all three causes. The fleet was not run again.

**Causes.**
1. Progress was dated when it was read, and a stall was judged before the socket was read. After 1.7 s without CPU time, a
   consumer abandoned even a load whose last byte had arrived at once.
2. The stall of a complete read was measured when its posted outcome ran. So a busy main thread gave `stall_too_long` for
   a load that a receive thread had finished in time.
3. The library knew that such an abandon is no evidence, but did not tell its caller.

**Fix.** After a gap of 50 ms in its thread, a connection asks the kernel how many bytes wait and when the latest arrived
(`SIOCINQ`, `TCP_INFO`). It dates those bytes by that time, and reads them before it judges a stall. A complete read's stall
ends at its last byte. A load that fails within the stall timeout after a pause has the new reason `consumer_stalled`. The gateway then
blames no pod, host, link or request, and may use the same pod again. A flag beside the reason was tried first, but every
engine, message and binding would have had to carry it. An older gateway reads the new reason as `cancelled`.

**Not chosen.** Counting waiting bytes as progress at the time of the read would keep every load of a paused consumer, but a
transfer could then outlast 2 s without a byte. So a load that is larger than the socket's buffer is still abandoned after a
long pause. No design keeps a wall-time bound in a process that does not run: such a load still records its whole stall.
Postponing the check until the socket is empty would delay it without a bound on a busy connection.

**Tests.** `StarvedConsumer.*` and `EventLoopTest.StreamReportsItsUnreadInput`.

**Cost.** Two system calls for each connection with loads after a gap. RDMA completions are still dated when they are polled.
