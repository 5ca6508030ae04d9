# The RDMA corruption test kept its pod quarantined

**Found by** CI: `test_injected_corruption_reaches_a_connection_with_an_rdma_link` waited 300 s for a checksum mismatch.

**Cause.** The test renewed a fault of 2 s about twice a second until a load failed. A tracker probes each idle rank every 3 s. If that
probe met the corruption before a load did, the pod was quarantined, and the renewed fault kept it so. No load could then reach it. The product
behaved as documented. One of 18 instrumented first injections ended in a quarantine without a mismatch.

**Proof.** After a quarantine without any request, the old loop sent the pod no request in 30 s. The new loop passes from the same state.

**Fix.** Each injection waits until every rank has served a load over RDMA again. The assertion, the fault and the timeout are unchanged.

**Wrong guess.** That the emulated machine took longer than the fault to start a transfer. It takes under 1 s.
