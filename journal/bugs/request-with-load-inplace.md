# A request with `load_inplace` replaced an adapter without changing its digest

**Found by** a language model that read vLLM's `LRUCacheWorkerLoRAManager`.

**Symptoms.** After `add_lora`, a request whose own `LoRARequest` had `load_inplace=True` named changed files or another path. Later
requests kept the old digest, and a decode instance with the old weights accepted their handoffs. This was shown with vLLM's scheduler
and the synthetic model. That a worker reloads the files is from vLLM's source. Only vLLM's Python API can send such a request: both HTTP
frontends clear the flag.

**Cause.** The registry assumed that a worker reads a loaded adapter's files again only after an eviction or a removal.

**Fix.** Such a request counts as a removal, so the files are compared again before each use of the digest. That also holds if the adapter
is added again while the request is unfinished.

**Test.** `test_request_with_load_inplace_replaces_the_adapter`.

**Cost.** Once its weights differ, the adapter's state is not transferred until `add_lora` with `load_inplace` loads it again.
