# Tests read event files before the nodes had written them

**Found by** a language model that examined the test suite, with 35% of the CPU time taken away in bursts.

**How it showed.** A test failed with a request that had no `finish`, although the file had that event
afterwards. Worse, every `assert not events.find(...)` could pass although the event had happened.

**Cause.** A writer thread appends each event about 10 ms later, and `EventLog.find` slept a fixed 11 ms.
Also, a relay's thread and the test's thread could read the same lines twice.

**Fix.** `EventLog.flush` reads `kvhandoff_events_total` from every running node, and waits until the
node's file has that many events. `find` flushes first, and reads take a lock.

- A node behind a kernel partition is asked from inside its own network namespace.
- A paused node cannot answer. `assert_absent` remembers it, and repeats the assertion on its events when
  the test has ended and the node has been resumed.
- A node is flushed before the test kills it. What it emits between that and the signal can still be lost.

**Test.** `tests/system/test_event_log.py` delays a gateway's events by 300 ms, for a running and for a
paused gateway.

**Cost.** One request to each node's `/metrics` for each `find`.

**Rejected.** A flush before each SIGSTOP would delay faults that must land within a transfer, and would
still miss the last events.
