# `GET /health_generate` skipped the API key

**Found by** a language model that tested the operator's tools. Five of five requests without a key reached a decode
instance, although docs/http-api.md opens only `/health`, `/healthz` and `/readyz`.

**Cause.** The route was registered as public, like `/health`, but it is forwarded and makes an engine generate.

**Fix.** It is in the list of forwarded routes, which all require the key. The only other public routes are the three
documented ones and those of the loopback proxy port.

**Test.** `test_api_key_protects_all_but_the_health_routes`. **Cost.** A probe of that route needs the key.
