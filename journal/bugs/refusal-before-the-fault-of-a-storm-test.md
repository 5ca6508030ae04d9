# A test of 400 transfers in flight failed on a refusal before its fault

**Found by** a run of the system tests with 30% of the CPU time stolen.

**How it showed.** `test_per_connection_liveness_keeps_waiting_for_the_siblings_of_a_dead_rank` got one 429 in its burst of 560 requests, before the fault.
All four workers refused that request for its deadline of 120 s, and none admitted it.

**Cause.** The test assumed that its burst is never refused. The request's rank had not finished a prefill of 30 ms after 300 ms, and had about 70 more queued.
It probably predicted a wait beyond the deadline from that speed; the events do not record the prediction.

**Fix.** None in the product: this is the known issue of refusals on shared CPUs. This test and its counterpart end as an expected
failure after a 429, once their other assertions have held. That applies only to a request that was sent before the fault, without an admission, and after a measured pause of a CPU. They still need 400 transfers
in flight, and every other request must succeed.

**Test.** With throttled ranks and an added request that the gateway refuses before the burst, the old test failed and the new one did not, once each.

**Cost.** While CPUs are paused, a needless refusal of their burst does not fail the suite.

**What failed.** A second version let the tests pass after such a refusal, which a reviewer judged weaker than the original. A first version required the refusal itself to precede the fault. It failed in a run beside a compiler, in which 12 requests of the burst
were refused just after the ranks' last event. The fault comes at 420 open transfers, while the rest of the burst still awaits admission.

**Wrong guess.** That the decode workers had measured slow devices. With these settings they run no probes, and throttling them caused no refusal.
