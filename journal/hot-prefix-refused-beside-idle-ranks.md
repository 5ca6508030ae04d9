# A shared prefix got 429 while other ranks were idle

**Found by** an independent tester of the core cluster.

**How it showed.** At 44% load, a quarter of the requests with a 20,000-token system prompt were refused. One rank did nearly all prefills.

**Cause.** The rank with the cached prefix was chosen until its queue was twice the prefix's prefill time. Admission refused by that
rank's queue at 1 s, so the queue never reached the length at which the prefix spreads.

**Fix.** If the queue of a rank with a prefix hit exceeds `max_queue_wait_ms`, the gateway selects again among the ranks within that limit.

**Test.** `HotPrefix.SpreadsBeforeItsQueueGetsARequestRefused`.

**Cost.** More ranks compute the prefix, and the request that does so can take longer than it would have waited. While all of them have a queue beyond the limit, requests are still refused:
3 of 180 in the original case, against 32 and 44 before.

**What failed.** Passing the limit to the first selection had no effect, because the arrival itself lowers that limit.
Spreading only at the limit for bursts left 9 of 180 refusals, because all ranks then had a queue when that limit ended.
