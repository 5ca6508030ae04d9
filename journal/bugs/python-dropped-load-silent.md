# A dropped `Load` was cancelled without a message

**Found by** a language model that tested the library, with a program that dropped its `Load` and waited for
`transfer_end` in `on_event`, as the earlier manual allowed.

**Symptom.** The program got `abandon` and an unfilled destination. Nothing was logged at any level.

**Cause.** Dropping a `Load` cancels it on purpose: a coroutine that is cancelled before its first step drops
its load, which would otherwise write into memory that the caller reuses. Cancellations are not logged.

**Fix.** That behaviour stays, so such a program must keep its `Load`. The destructor now issues a
`RuntimeWarning` that says so, as Python does for a coroutine that is never awaited. It is native, because a
`__del__` would swallow the exception of a signal handler that runs in it.

**Test.** `test_dropped_load_is_cancelled` in `tests/python/test_interruptions.py`.

**Cost.** None for a load that has ended.
