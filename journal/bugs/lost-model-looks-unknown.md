# A model that was down looked unknown, and a removed one looked down

**Found by** two testers. With two models, requests for the one without instances got the non-retryable 404 after 10 s, and no page fired.
A model whose instances had all drained kept its `required_instances` until every gateway restarted.

**Cause.** A gateway knew a name only from the hellos of retained instances, whereas its contexts and their gauges never end. The page used
a sum over all models.

**Fix.** A model is removed if it has no instance and its last decode instances left by a drain. It then has no gauges, and its name is unknown.
Otherwise it is down: its own context answers 503, and `KvhandoffNoDecodeWorker` fires for it. A gateway of the fake model also knows the names
of `models`, and with several of them requires `model` in each request.

**Tests.** `AbsentModel.*`, `test_model_without_a_decode_worker_pages`, `test_new_gateway_knows_a_configured_model_without_instances`.

**Cost.** A model that is removed without a drain pages until the gateways restart. A timeout would end the page during a long outage instead.

**Still open.** With vLLM, a gateway that starts during the outage has never heard the name, and a model whose instances all drain counts as
removed even if others are loading. Both get 404. A request without `model` goes to the remaining model, as it must after a replacement.
