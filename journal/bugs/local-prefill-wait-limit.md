# Local prefill had no wait limit

**Found by** a language model that tested the core cluster.

**How it showed.** Of 200 requests at once for one worker without a usable pod, none was refused, and the last waited 54 s instead of 3 s.

**Cause.** The gateway refuses by published queues, which a burst precedes. A prefill agent checks the limit again, but a decode agent did not.

**Fix.** A decode agent gets the limit too, and refuses a request that is not yet accepted if its local prefill would wait longer. The event's reason is `queue`.

**Test.** `SlowWorker.RefusesALocalBurstBeyondTheWaitLimit`. In the tester's first case, 190 requests are now refused, and the longest wait is 2.7 s (one run).

**Cost.** Such bursts now get 429, as they do with handoffs. `max_queue_wait_ms` raises the limit.
