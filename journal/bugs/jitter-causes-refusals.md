# Varying latency caused refusals beside idle devices

**Found by** a full-size run of `large_chat.json`, which refused 2.6% of its requests as `gateway_hold` while the prefill devices were 39% busy.

**Cause.** The overdue limit followed a low quantile of the lateness. If a few first tokens were on time and most were 100 to 400 ms late, the limit capped the throughput, although holding shortened no delay.

**Fix.** The limit also follows the mean of the latenesses up to 500 ms. A bottleneck that only some requests pass can now add that much before requests are held.

**Test.** `Overload.VaryingLatencyThatLoadDoesNotCauseRefusesNothing`.
