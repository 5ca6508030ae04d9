# Two system tests could fail without a defect

**Found by** a language model that recorded the operands of every comparison in the system tests, and by an earlier run with stolen CPU time.

**How it showed.** `test_local_prefill_uses_only_the_time_between_decode_steps` requires a queue estimate above 1.5 s, and read as little as 1.51 s.
`test_rolling_restart_of_every_pod_causes_no_error_and_no_fallback` once got two 429s and five `short_prefill` fallbacks.

**Causes.** The first test read the estimate about 20 ms into the prefill. Until a decode step has interrupted the prefill, the estimate has
the nominal speed, and falls to 1.5 s or just below. In the second, 40 ms prefills took 300 to 700 ms, so the ranks were overloaded and the refusals were correct.

**Fix.** The first test also reads the estimate two decode steps later, when it is at least 1.76 s. The second accepts a refusal before admission, and
a `short_prefill`, only after a measured pause of a CPU. Any other error or fallback still fails it.

**Cost.** While CPUs are paused, the second test does not show a refusal that a restart has caused.
