# A firewall in front of the API ports looked like overload

**Found by** a language model that tested operations. With the prefill API ports dropped, an idle fleet refused 72% of its
requests. With the decode API ports dropped it refused all, stayed ready and logged nothing.

**Cause.** The gateway judged an instance by its agent. It never probed a multiplexed API, and an HTTP probe had no timeout.

**Fix.** `ApiMonitor` probes after each hello, and when a request fails or is slow to arrive. An API without a connection
after 1.5 s is unreachable: its instance gets no requests, and `connect_failed` and the 503 say so. One that connects but
does not answer may only be busy, so its decode instance stays the last resort.

**Test.** `ApiReachability.*` and `UnreachableDecodeApi.*` failed before the fix. The tester's script now has 187 of 187
local prefills, or 503 at once.

**Cost.** One more connection to each instance at the start, and up to five probes a second while requests are slow to
arrive. Requests in the first 1.5 s still wait. A starting vLLM instance causes one `connect_failed`.
