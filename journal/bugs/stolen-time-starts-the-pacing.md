# Stolen CPU time starts the pacing of a fleet without load (open)

**Found by** an independent tester of the [pacing](../throughput-limit.md). With 40 streams and 40 tiny requests a second, it stopped the gateway or the decode workers periodically.
Between 85 and 100% of the new requests were refused, although the streams' gaps did not improve. 238bf2f refused none.

**Cause.** A thread counts as starved when its timers are late. A full host and a stopped virtual machine both make them late.

**What was tried.** The thresholds rose from 8 and 5 ms to 25 and 12 ms. Stops of 30 ms in 45 for a gateway, and of 35 in 50 for workers, now refuse nothing. Stops of 40 in 50 and of 70 in 100 still do.
For a gateway, the share of time outside `epoll_wait` would tell the two causes apart, but `Runtime` does not expose it. For workers that share a host it would not.
The pacing stays, because without it accepted requests fail under overload, whereas these refusals are retryable and end about 2 s after their cause.

**Test.** `StolenCpuTimePacesAGatewayWithoutLoad` is expected to fail.
