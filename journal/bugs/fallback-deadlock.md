# A fallback could deadlock a decode instance with sliding windows

**Found by** a language model that tested the connector, under random pauses on real engines.

**Symptoms.** After a failed load, an instance computed nothing for 58 s, with most of its cache free.

**Cause.** Local prefill of a windowed model needs more blocks than its load. The request had freed its blocks, but
stayed at the head of vLLM's queue of requests that hold some. It did not fit, and the loaded request behind it could
not run and free its own.

**Fix.** After a discarded load, the connector defers the request once. vLLM then moves it to the head of its
ordinary queue.

**Test.** `test_fallback_that_lacks_blocks_does_not_block_a_loaded_request`. Its first asynchronous case failed with
the fix too: two steps in flight need more blocks than that cache had at all.

**Cost.** A fallback or second attempt starts one step later.
