# Behind another router, transferred tokens were missing from the cache creation count

**Found by** a language model that tested vLLM deployments. For a new prompt of 1,230 tokens, `/v1/messages` behind
vllm-router reported 1,230 input and 0 created tokens. One instance reports 14 and 1,216.

**Cause.** vLLM passes the prefill instance's hit on in `kv_transfer_params`, but subtracts the decode instance's own
count, which includes every transferred token, from the stored tokens. vllm-router repairs only two routes.

**Fix.** The connector gives such a request statistics that subtract the reported hit. If a router drops that
parameter, the hit is the decode instance's local one. The proxy was the wrong place: decode requests can bypass it.

**Test.** The three cases of `test_cache_usage.py` failed before the fix. With real vLLM, the counts of all four
routes now equal one instance's, with and without the proxy.

**Cost.** Without that parameter, vLLM's metric of cached prompt tokens omits the transferred ones.
