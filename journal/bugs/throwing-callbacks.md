# A callback that threw lost completions or aborted the process

**Found by** language models that tested the library and the cluster.

**Symptoms.** An exception from `on_done` or `on_released` aborted the process if the loader or source was
being destroyed. One from an `on_event` sink or a fleet callback lost an `on_done`, an `on_released`, a
lease or a verdict.

**Cause.** Only the event loop caught exceptions, so they unwound the state machine that had made the call.

**Fix.** `net::run_callback` catches the exception at the call, and rethrows it in a task of its own, which
the loop reports as `task_failed`. Sources, loaders, watchers and trackers wrap their sinks with it.

**Tests.** The three `CallbackTest.Throwing*` tests.

**Cost.** One more indirect call for each event.
