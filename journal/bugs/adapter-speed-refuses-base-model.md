# A slow LoRA adapter got requests for the base model refused

**Found by** `test_priority_header_orders_the_prefill_queue`, which follows a test with an adapter that is five times slower on the CPU.

**How it showed.** One of five requests for the base model got 429 on an otherwise idle fleet.

**Cause.** A prefill agent had one speed, which only the adapter's steps had set. It estimated the base model's queue at five times its length.

**Fix.** The engine says which requests have an adapter. The agent also times the steps without one, and limits its estimate of the
base model's work by that speed. Until it has such a step, it assumes the speed that a new instance assumes.

**Tests.** `SlowAdapter.*`, and the vLLM test.

**Cost.** The first burst for the base model can exceed the wait limit, as on a new instance.

**What remains.** The detection of a slow device, and a decode agent's admission, still use one speed for all adapters.
