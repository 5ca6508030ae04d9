# A model whose instances were all evicted raised no page

**Found by** a language model that tested the fix of [lost-model-looks-unknown.md](lost-model-looks-unknown.md). After SIGTERM of
all instances of one model, its requests got 503, but its gauges vanished, so no alert could fire.

**Cause.** A drain counted as a removal, but an eviction drains too.

**Fix.** Only clients tell the two apart, so a request for a drained model restores its gauges. For a name in `models` that lasts
10 minutes, so one failed request pages. For another name, as with vLLM, it lasts 45 s, which is below the alert's minute: continued
requests page, and one stale client's request does not.

**Tests.** `HasGaugesAfterADrainWhileClientsRequestIt` and `ConfiguredModelHasGaugesAfterADrainAndOneRequest`.

**Cost.** A model that was removed on purpose pages while clients keep requesting it, until the gateways restart.

**Still open.** With vLLM, such requests still get 404. They raise no page if they use an alias, or if each gateway gets less than one in 45 s.
