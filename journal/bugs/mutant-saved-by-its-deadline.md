# The mutant without a stall timer sometimes abandoned its load in time

**Found by** a run of the mutation tests with 30% of the CPU time stolen.

**How it showed.** `no_stall_timer` fell back 1,778 ms after the freeze, so `check` rightly found no violation, and the test failed.

**Cause.** The mutation was incomplete, and the product is right. Three mechanisms end a frozen load: the consumer's timers, the gateway's rescue, and
the decode agent's fallback for the deadline. The mutation removed the first two. The third acts when the load is overdue and local prefill, at the
measured speed and with its margin, would need all the remaining time. A few slow probes of the device make 1.5 s of prefill seem to need 10 s.

**Fix.** The mutation also removes that fallback. The scenario and the expected violation are unchanged.

**Test.** With an added `throttle_compute` of the decode worker (a slowdown of 5, from 1.5 to 2.5 s), the old mutant fell back with the reason `deadline`
and passed `check` in 7 of 7 runs, 1.5 to 1.7 s after the freeze. The new one failed `check` with `stall_too_long` in 5 of 5.
The record of the first failure was not kept, so its reason is inferred.

**Cost.** None.

**Wrong guess.** The time is close to the stall timeout of 1,700 ms, which suggested a second stall check. The others act only when input arrives.
