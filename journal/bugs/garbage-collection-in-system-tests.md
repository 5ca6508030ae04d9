# Python's garbage collector paused the clients of system tests

**Found by** a language model that looked for the cause of a token gap of 89 ms in `test_local_prefill_uses_only_the_time_between_decode_steps`, whose limit is 100 ms.

**How it showed.** No test was seen to fail by itself. In one run of the suite, 7 full collections ran inside tests, and each took 88 to 487 ms of CPU time.

**Cause.** A collection holds the interpreter's lock, so the threads that record token times or relay a data connection stop. `PauseMonitor` is a separate
process and sees no pause. Such a pause exceeds that limit, and can exceed the default silence timeout of 300 ms.

**Fix.** The collector runs only between tests. No limit has changed.

**Test.** With a large heap and a thread that allocates, that test failed in 6 of 6 runs before the fix, and in 0 of 6 after it.

**Cost.** About 150 ms of CPU time for each test.

**What remains.** The gap of 89 ms did not repeat, so its cause is not known. On 2 CPUs, the largest gap was 56 ms in 48 runs with the fix, and 54 ms in 30 runs
without it, in which no full collection occurred.
