# UCX replaced signal handlers, and served nothing after a fork

**Found by** language models that tested signals and the library.

**Symptoms.** Selecting UCX replaced the program's disposition of `SIGHUP` and of the fault signals. A source
in a child whose parent had a UCX node started without an error, and every load from it fell back.

**Causes.** The constructor of libucs installs handlers. A forked child inherits UCX's global state; we
infer that it lacks the thread that serves it.

**Fix.** The library restores the handlers and the signal stack after it loads UCX. In a child that has
inherited a context, starting a UCX runtime throws.

**Test.** `test_process_that_uses_ucx` in `tests/python/test_ucx_process.py`.

**Cost.** UCX prints no backtrace after a crash.
