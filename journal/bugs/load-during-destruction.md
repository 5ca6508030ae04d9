# A load that started during `~Loader` never ended

**Found by** a language model that listed the exceptions in the headers.

**Symptoms.** `start_load` in a callback that `~Loader` ran returned an id, but `on_done` never ran. A caller
that counts its open loads waited forever.

**Cause.** The load was dropped on purpose: ending it would loop forever with a callback that retries.

**Fix.** `start_load` throws `std::logic_error` there. So every call that returns has exactly one `on_done`.
If the callback does not catch the exception, the runtime reports it as `task_failed`.

**Test.** `Loads.DestructorEndsAlthoughACallbackRetries`.

**Cost.** The rest of such a callback is skipped unless it catches the exception.
