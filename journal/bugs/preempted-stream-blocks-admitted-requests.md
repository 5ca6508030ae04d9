# A decode instance admitted requests that could not start behind a preempted stream

**Found by** an independent tester with vLLM 0.33 and 0.36, without a fault. After two streams had outgrown the cache, 10 of 10 short requests
were admitted and got 503, with the cache 58% full.

**Cause.** The memory report subtracted only the preempted stream's original reservation, so its freed pages counted as free. vLLM puts that
stream at the head of its queue, and looks at no later request while it does not fit.

**Fix.**
- The instance reports no free pages while any request is preempted, including a prefill of a `kv_both` instance.
- A preemption raises the stream's reservation to its length, because it gets its pages back one chunk at a time.
- A preempted stream is skipped while an admitted request waits for blocks. Otherwise a request that was admitted just before the
  preemption would still time out. Admission is closed meanwhile, so the stream cannot starve.

**Cost.** New requests go elsewhere or get 429 while a stream is preempted, even if they would fit. The stream resumes later by the requests
that were admitted before. Each step scans the scheduler's requests once more.

**Tests.** `test_no_request_is_admitted_while_a_stream_is_preempted`, `test_resumed_stream_reserves_the_pages_that_it_has_yet_to_recompute`
and `test_admitted_request_passes_a_preempted_stream`.
