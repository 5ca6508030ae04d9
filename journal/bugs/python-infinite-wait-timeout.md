# `load.wait(math.inf)` cancelled a healthy load

**Found by** a language model that tested the documentation. The call raised `OverflowError`, and any exception in `wait` cancels the load.

**Cause.** `threading.Lock.acquire` refuses a timeout above `threading.TIMEOUT_MAX`, which is 292 years.

**Fix.** Waits for loads and offers limit their timeout to that.

**Test.** `test_wait_accepts_a_timeout_beyond_the_platform_limit`.

**Cost.** None.
