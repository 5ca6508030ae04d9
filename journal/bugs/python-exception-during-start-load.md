# An exception from a signal handler freed a destination under running I/O

**Found by** a language model that tested the library.

**Symptom.** A `SIGALRM` handler raised during `start_load`. The library dropped its reference to the
destination, wrote the payload into the freed memory, and lost its completion thread to a `KeyError`.

**Cause.** Any `Exception` was taken to mean that the native call had failed. Python runs a pending handler
just after a native call returns. `create_offer` had the same code. Waiting used a
`concurrent.futures.Future`, whose lock such an exception can also leave held.

**Fix.** The native call itself records that the operation has started, in a `Completion` that is read
without a lock. On any exception, `start_load` cancels a started load, and `create_offer` withdraws a
started offer. The blocks stay referenced until the outcome. An exception during `Load.wait` cancels the load.

**Tests.** The three `test_exception_at_any_point_*` tests in `tests/python/test_interruptions.py` raise at
each point at which a handler can run.

**Cost.** `KeyboardInterrupt` during `Load.wait` now ends the load.

**Wrong guess.** The first version cancelled only around the blocking part of `wait`. The test found the
points before it.
