# Gateways ignored the stall of a vLLM prefill worker

**Found by** a language model that tested the connector.

**Symptoms.** With every prefill engine hung in a step for 70 s, `prefill_instances` stayed at 2, and 91 of 111 requests
got 429 after 30 or 60 s, beside idle decode instances. The workers had written `engine_stall` after 1.55 s.

**Cause.** The gateway took an instance to be a rank with a service address and the ranks that follow it. With vLLM, the
engine core has that address, and follows its workers. So their flags were dropped, or with data parallelism counted
for the previous instance. The connector's tests checked only the watcher's ranks, and the fleet's tests passed
because the rescue of slow handoffs hid the bug for the first few requests.

**Fix.** If a pod's first rank has no address, ranks belong to the next one that has. Renumbering the connector's ranks
would have changed the names in its tickets and events.

**Tests.** `Listing.StalledWorkerCountsForTheEngineCoreThatFollowsIt`, and `test_hang_during_the_transfer` now requires
the exclusion. On real vLLM with a hang of 12 s, the instance was excluded after 1.6 s, all 30 requests completed
within 0.14 s, and it was used again afterwards.

**Cost.** A step that reports no layer for 1.5 s, as while it compiles kernels, now excludes the instance until it goes on.
