# Closing a Python node could block forever

**Found by** language models that tested the library and signals.

**Symptoms.** `Source.close()` in a `SIGTERM` handler deadlocked if the signal arrived during
`Offer.publish`. An `on_event` handler that was blocked or slow kept the interpreter from exiting.

**Causes.** `close()` joined the completion thread, which waited for the lock that the interrupted `publish`
held. It also assumed that dropping its reference destroyed the native node, although an interrupted call
can hold another. And it joined the event thread without a timeout.

**Fix.** The completion thread takes no lock that a caller can hold, and ends when the native node is really
destroyed. `close()` cancels the operations explicitly, holds no lock while it waits for a thread, and waits
at most 2 s for event handlers.

**Tests.** `test_handler_may_close_the_source_at_any_point`,
`test_handler_that_closes_the_loader_at_any_point_ends_its_loads` and
`test_blocked_event_handler_does_not_prevent_the_exit` in `tests/python/test_interruptions.py`.

**Cost.** Events that a handler has not reached after 2 s are delivered after `close()` has returned, or
are lost if the interpreter exits.
