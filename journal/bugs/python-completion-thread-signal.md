# A handled signal ended the completion thread

**Found by** a language model that tested the library, and confirmed inside vLLM by one that tested signals.

**Symptom.** In a process with any `signal.signal` handler, a signal that the kernel gave to the thread
`kvhandoff` or `kvhandoff-events` ended it with `InterruptedError`. No later load ended, not even at its
`timeout`. A `SIGCHLD` handler and four child processes were enough.

**Cause.** Python installs handlers without `SA_RESTART`, and `os.eventfd_read`, unlike `os.read`, does not
retry after `EINTR`.

**Fix.** Both threads wait with `os.read`. The package's other blocking calls are lock acquisitions and
joins, which Python retries, and futex waits in C++, which loop. The I/O threads block all signals. The
outcome of an operation is now also readable without that thread.

**Test.** `test_signals_to_the_threads_of_a_node_do_not_end_them` in `tests/python/test_interruptions.py`.

**Cost.** None. Blocking signals in those threads was rejected, because a process that an event handler
starts would inherit the mask.
