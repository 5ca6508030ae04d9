# A silence of 100 ms ended a handoff that was almost complete

**Found by** the system tests under stolen CPU time. `test_second_attempt_loads_the_history[striped]` left a pod with 72,000 to 82,000 of 90,000 tokens
computed, for 9.7 s of local prefill. Throttling the pod did not reproduce it. A build that printed its forecasts did, in 3 of 8 runs.

**Cause.** A loader that has had no byte for about 100 ms reports a rate of 0, and so a remaining time of a year. A gateway rescues only after 250 ms of lost time,
so that alone is harmless. But the device had lost that much in earlier pauses, and any alternative beats a year.

**Fix.** The link's rate counts only once the link has lost as much time as the device, or 125 ms.

**Test.** `LinkForecast.DoesNotProjectAShortSilenceOfTheLinkBecauseOfADelayOfTheDevice`.

**Cost.** None in `simulate_rescue 4 1 10`: the rows for a slow link, packet loss, slow compute and repeated pauses are identical, with one seed.

**What remains.** A silence of about 175 ms still does it. And within a long step, a short silence counts the whole step as the link's delay, because the forecast
assumes that bytes are published continuously. That error also makes true rescues faster. Counting only from the last report without a backlog was not kept:

| Affected requests within 500 ms, of 109 to 192, one seed | As kept | Always | Only after a silence of 100 ms |
|---|---|---|---|
| Frozen data path | 100% | 100% | 100% |
| Slow link | 97.4% | 95.0% | 97.4% |
| 15% packet loss | 92.7% | 90.8% | 90.2% |
| Repeated pauses | 97.6% | 94.5% | 94.5% |
