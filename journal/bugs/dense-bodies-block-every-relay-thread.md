# Dense bodies blocked every relay thread

**Found by** its author, a language model, in a measurement of the memory limits. While 48 clients uploaded bodies with 16 million JSON values,
other clients' streams paused for 37 s, and `/health` took 14 s.

**Cause.** Only one thread at a time parses such a body, and the other 15 waited for the lock without relaying tokens.

**Fix.** A relay thread waits for at most 100 ms, and then answers 503 `too_many_uploads`.

**Cost.** A body of over 1 MiB is scanned for commas once more. A valid dense body can get a retryable refusal.

**Open.** The thread that parses one still pauses its own streams. The longest gap was then 3.3 s, on saturated CPUs and with fewer streams.

**Test.** `DenseBody.IsRefusedIfItWouldBlockARelayThreadForLong`.
