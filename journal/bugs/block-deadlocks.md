# Handoffs that wait for blocks that nothing frees

**Found by** a language model that tested the connector, in two forms and without any fault:

- Two `kv_both` instances hung under a burst, in 5 of 6 runs. Each cache was full of offers for the other.
- With n-gram speculation, a prompt that reached the cache's last block hung the decode instance for everybody.

**Cause.** A request held its ticket for as long as it had no blocks. vLLM admits a load only with blocks to spare
for speculation, and looks no further in its queue. Since a load takes its blocks before the prefill, there is a
third form: each cache is full of loads whose prefill waits for blocks on the other instance.

**Fix.** One bound for all three. After 1.5 s of steps without a computed token, an allocation or a received byte,
an instance declines the handoffs that wait for blocks, which releases their offers. If it has prompts to compute
for others, it also cancels its loads. A request behind running streams keeps its ticket, because those end.

**An option that we rejected.** Predicting whether vLLM can ever admit a load copies private arithmetic that
differs between releases, and does nothing for the cycles.

**Tests.** The first three of `tests/connector/test_bounded_waits.py` hang without the fix.
With real engines behind the gateway, which now refuses most of such a burst, 0 of 4 accepted requests hung.
With speculation, 0 of 5 did. Without the gateway, and with caches that hold one prompt, all of 16 finished, 15 of
them by local prefill.

**Cost.** Each deadlock stops an instance's queue for 1.5 s, and its prompts are computed twice.
