# A history that was already cached counted as a failed load

**Found by** `test_turn_after_the_loss_of_its_pod_loads_the_history` with real vLLM 0.33 on 3 busy CPUs, where the history took over 2 s to
compute and so got a copy.

**Symptoms.** The copy and the next turn loaded one history on the same instance. The turn's load ended as `not_transferable` 3 ms after the
copy's had succeeded. The gateway fell back to local prefill (`no_history`), and a second attempt 1 s later completed the request.

**Cause.** `LoadTable.count_loadable_tokens` returned 0 for both an impossible and an unnecessary load, and the prefill scheduler declined
both. The agent then predicted the prefill from the prefix hit at the arrival.

**Fix.** A prefix hit that covers the history ends the load as a success, and declines the source's offer.

**Test.** `test_history_that_was_cached_after_the_arrival_is_no_failure`.

**Cost.** The event says `loaded` although no page moved, and the gateway gets one short sample of the load time.
