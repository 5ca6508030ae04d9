# A signal handler's `close()` deadlocked inside the threading module

**Found by** a language model that tested the library. It sent one signal at a random time of each `close()`.

**Symptom.** The process hung forever if a handler called `close()` while the program was in `close()`.

**Cause.** `Thread.join` acquires and releases a lock, and a handler that ran in between waited for the same
lock. A thread's exit also needs the lock of `threading.enumerate` and `Thread.start`, so a signal in those
had the same effect. The earlier test injected handlers only in this package's frames.

**Fix.** `DispatchThread.wait_until_finished` joins with a timeout, until the thread's function has returned.
Skipping the join in a nested `close()` was rejected: it covers only the first lock, and delivers no events.

**Test.** `test_handler_may_close_a_node_inside_the_threading_module` in `tests/python/test_interruptions.py`.

**Cost.** In those cases `close()` takes up to 0.2 s longer for each thread.
