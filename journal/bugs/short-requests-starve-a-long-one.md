# Short requests starved an accepted long one

**Found by** a language model that tested the core cluster.

**How it showed.** With no usable pod, a 40,000-token request got 503 at its deadline, while 2,600 later short requests were served.

**Cause.** The schedule admits a request that delays another by at most 1% of its time, even if that one has no margin left. The
exception applied to each new request, and had no total.

**Fix.** The schedule adds up the local prefill that the exception has admitted ahead of each request, and limits that sum to 1%.

**Test.** `AcceptedRequest.IsNotStarvedByShortLocalPrefills`.

**Cost.** Short requests are refused while a long one needs the whole device.

**What failed.** Adding the sum to the work that is still queued counted that work twice, which an existing test showed.
