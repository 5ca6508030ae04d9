# A cached prompt was admitted as nearly free, and missed its deadline

**Found by** a language model that tested the core cluster.

**How it showed.** An idle fake worker admitted turns of a cached 30,000-token conversation with a timeout of 400 ms, and answered 503 at the deadline.

**Cause.** The worker still writes and reads the whole state, 3.9 GB here, but reserved time only for the uncached tokens.

**Fix.** The worker times the steps that write cached state, and adds that time, and half as much for the read, to `min_prefill_time`.
Without a recent sample it assumes 4 GiB/s.

**Test.** `CachedPrompt.IsAdmittedOnlyIfItsStateCanBeWrittenByTheDeadline`. In the tester's script, no turn is admitted and then fails.
With 16,000 tokens and 1.5 s, all turns complete in about 300 ms.

**Cost.** The margin refuses some such turns that would have been in time.

**What failed.** With the first version, the gateway then asked a worker without the prefix, and turned its answer into a final
`timeout_too_short`. Now only the first instance's answer can cause that error.
