# A run in which no request was accepted passed `check`

**Found by** two language models that tested the operator's tools. With no live decode worker, 54 of 54 requests got 503.
With a timeout of 30 ms, 25 of 25 got 400. `report`, `check` and a local `bench` exited with 0.

**Cause.** Each refusal was legal by itself. The earlier fix covered only 401, 403, 404 and records without events.

**Fix.** The rule `no_accepted_request`. Both cases now exit with 1. A run that refuses most requests still passes,
because the record does not show the fleet's capacity.

**Test.** `AcceptedRequestTest.RejectsRunWithoutAnAcceptedRequest`. The fixture's refusal now follows a request that succeeds. **Cost.** None.
