# The pages of another connector's failed load stayed in the prefix cache

**Found by** a language model that compared the offers' assumptions with vLLM's scheduler.

**Symptoms.** Beside another child of `MultiConnector` whose synchronous load failed, a later request hit pages that nobody had
written, and the pages computed from them. The synthetic model failed with "wrong state". A real model would report success, and a prefill
instance would offer those pages with valid checksums. No real model or real second connector was run.

**Cause.** vLLM caches the pages of a synchronous load when it schedules the step. The connector cancelled the offers that existed at
the failure, and trusted vLLM to evict the pages. It does not in three cases:

- The request is aborted before the step's output is processed (vLLM 0.33 and 0.36). vLLM searches only unfinished requests.
- With `kv_load_failure_policy` `"recompute"`, vLLM 0.33 leaves the pages cached until the request has computed them again. It may be
  aborted or deferred first.
- If several requests share an invalid page, vLLM 0.33 rewinds only the first, and the others continue from that page.

**Fix.** If an invalid page is cached, the connector evicts the whole prefix cache, because the pages of an aborted request cannot be
traced. Evicting only the invalid page is not enough: once it is computed again, a prefix hit reaches its successors. The connector also
rewinds each affected request to its first invalid page.

**Tests.** `test_request_that_is_aborted_after_a_failed_synchronous_load_leaves_no_cached_pages` and
`test_request_that_shares_the_pages_of_a_failed_synchronous_load_computes_them_itself`.

**Cost.** Each failed synchronous load empties that instance's prefix cache. Asynchronous loads, including all of this connector's, have no
cached pages when they fail, and evict nothing.
