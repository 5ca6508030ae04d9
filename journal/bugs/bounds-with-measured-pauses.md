# Repaired tests had become weaker

**Found by** independent readers of the changes in [tests-that-raced-with-rescues.md](tests-that-raced-with-rescues.md).

**How it showed.** With admission 20 times too optimistic, the overload tests ended as expected failures.
A decode step 250 ms late passed, as did a data connection that opened 400 ms late. No test covered a
refused detach, or a source that is destroyed with unreleased blocks.

**Cause.** A bound that a pause of a CPU can break had been moved to virtual time, or excused, also in the runs
that have no pause.

**Fix.** `PauseMonitor` polls each CPU of a system test from a separate process. A deadline or a token gap may
exceed its bound only by the pauses within it, and by at most 1 s. A late request is an expected failure only
if it was admitted, its lateness is bounded, and a loss of CPU time was measured or caused by the test. In a burst,
at most a quarter may be late. The wait for a release in the socket tests is 3 s of running time again.

**Test.** Each of the three defects above fails again: in `test_overload.py`, `test_decode_worker.py` and
`test_default_timeouts.py`. `FailedDetach.*` makes the kernel refuse `madvise`.

**Cost.** While CPUs are paused, these tests show less. A request may wait 1 s in the gateway's sockets before
its deadline starts.

**What failed.** Counting the deadline from the client's last byte leaves too little slack: under
ThreadSanitizer, a burst waited 487 ms to be read. Repeating the 2 GiB prompt with a deadline of 100 s got a
refusal, because the worker had measured its slow device by then.
