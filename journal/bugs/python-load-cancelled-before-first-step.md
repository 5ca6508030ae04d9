# A load survived the cancellation of its task

**Found by** a language model that tested the library.

**Symptom.** After `asyncio.wait_for(load, 0)` raised `TimeoutError`, the load kept running, and overwrote
the destination that the caller had filled by local prefill. Nothing reported an error.

**Cause.** `Load` cancelled itself inside `__await__`. asyncio wraps a plain awaitable in a coroutine, and a
task that is cancelled before its first step never enters that coroutine's body.

**Fix.** `Load` implements the coroutine protocol, so asyncio throws the cancellation into the load itself.
Every other way to leave a wait cancels it too: any exception, the closing of the awaiting coroutine, and the
destruction of the `Load`. Cancellation is one native call that returns when no I/O targets the destination.

**Tests.** `test_abandoned_await_ends_the_load`, `test_several_tasks_can_wait_for_one_load` and
`test_dropped_load_is_cancelled` in `tests/python/test_interruptions.py`.

**Cost.** A caller must keep its `Load` for as long as it wants the transfer. `cancel()` holds the GIL for
a round trip to the I/O thread. The library cannot see a caller's own coroutine that never runs, so a load
that is started outside it and stays referenced still needs `with`.
