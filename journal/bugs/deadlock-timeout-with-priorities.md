# Urgent requests kept a block deadlock alive

**Found by** a language model that tested the connector, with two real `kv_both` instances and priority scheduling.

**Symptom.** With one short urgent request every 0.7 s, the deadlocks of [block-deadlocks.md](block-deadlocks.md)
lasted as long as that traffic, 17 s instead of 1.7 s.

**Cause.** Any computed token reset the timeout. That assumed that a blocked handoff stops all later requests, so
that the running ones drain. A more urgent request overtakes it.

**Fix.** Each handoff ignores the progress of requests that are more urgent and arrived after it. Counting only
the steps without tokens was rejected, because overlapping urgent requests leave no such step.

**Tests.** `test_continuous_urgent_requests_do_not_prolong_a_deadlock` in
`tests/connector/test_deadlock_timeout.py`. The test after it checks that an earlier request still counts.

**Cost.** With priority scheduling, a handoff that waits 1.5 s only for later, more urgent requests gives up its
ticket without a deadlock, and its prompt is computed twice.
