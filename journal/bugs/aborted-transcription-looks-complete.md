# An aborted transcription looked complete

**Found by** a language model that tested the connector. Another then read the same in vLLM's Cohere route.

**Symptoms.** After SIGTERM to a decode instance, `/v1/audio/transcriptions` and `/v1/audio/translations` answered 200
with 37 to 57% of the text, and nothing marked it as cut. Plain vLLM does the same.

**Cause.** vLLM aborts its requests when it shuts down. The audio routes' responses have no finish reason, and
`/cohere/v2/chat` maps `abort` to `COMPLETE`. The gateway relayed them. The other forwarded routes keep the finish
reason, or fail because an aborted request has no log probabilities.

**Options.** Failing every response that ends during a drain would miss other aborts, such as that of `/pause`, and
would fail complete responses in each rolling update. The connector never sees a request that a stopping engine aborts
on arrival, so its agent cannot count aborts. Patching the API server's `generate` would change what direct clients get.

**Fix.** The gateway and its proxy no longer serve the three routes, as they already refused `stop` on `/v1/responses`
for the same reason.

**Tests.** `Routes.RoutesWhoseAnswersHideAnAbortAreNotServed` replaces the test of a form's content type. Real requests
for these routes now get 404 before any instance is asked.

**Cost.** Clients of these routes must use `/v1/chat/completions`, or a vLLM outside the fleet.
