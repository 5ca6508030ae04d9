# A shared prefix got 429 while other ranks were idle

**Found by** a language model that tested the core cluster.

**How it showed.** At 44% load, a quarter of the requests with a 20,000-token system prompt were refused. One rank did nearly all prefills.

**Cause.** The rank with the cached prefix was chosen until its queue was twice the prefix's prefill time. Admission refused by that
rank's queue at 1 s, so the queue never reached the length at which the prefix spreads.

**Fix.** Before the gateway refuses a request for the queue of a rank with a prefix hit, it selects again among the ranks within the limit.

**Test.** `HotPrefix.SpreadsBeforeItsQueueGetsARequestRefused`.

**Cost.** More ranks compute the prefix, and the request that does so can take longer than it would have waited. While all of them have a queue beyond the limit, requests are still refused:
9 of 180 in the original case, against 32 and 44 before. Those refusals ended when decode instances that hold the prefix
[took such requests](../history-in-place.md).

**What failed.** Passing the limit to the first selection had no effect, because the arrival itself lowers that limit.
Spreading at `max_queue_wait_ms` already (15c2a2e) left only 3 of 180 refusals. But an independent tester of that change
showed that one burst then sent cached conversations to cold ranks, and 7 and 21 of 74 requests were refused, against none
before. So it was undone.
