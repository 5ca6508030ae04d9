# A load kept writing after a signal handler's exception

**Found by** a language model that tested the library, with a real `SIGALRM` 10 to 500 µs after `start_load`.

**Symptom.** After about 1 in 500 exceptions, the transfer overwrote what the `except` block had written to the
destination. It showed with `start_load(...).wait()` and with `with start_load(...)`.

**Cause.** Python runs a pending handler at a function's entry, before its `try`. The traceback then references
the `Load`, so its destructor does not cancel it either. The earlier test skipped exactly that point.

**Fix.** A native decorator, which has no such entry, cancels the load when one of its methods raises. It replaces
the `try` blocks, and also covers `__exit__`, `cancel` and the coroutine methods. A generator has the same entry,
so a `Load` is now its own iterator for `await`.

**Tests.** `test_exception_at_any_point_of_wait_ends_the_load` now starts at the entry, and
`test_exception_at_any_point_of_another_method_ends_the_load` covers the rest, in
`tests/python/test_interruptions.py`.

**Cost.** `help()` shows no signature for those methods, so the class's docstring describes them.
