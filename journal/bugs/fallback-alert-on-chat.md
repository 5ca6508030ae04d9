# The fallback alert fired on a healthy chat fleet

**Found by** a language model that tested the operator's tools, with a real Prometheus and no fault. The ratio
was 25% and 48% against a threshold of 10%, and 721 of 726 fallbacks were `short_prefill`.

**Cause.** The gateway plans local prefill for a turn whose history the decode instance has cached, and the
alert counted every local prefill. **Fix.** It subtracts those.

**Test.** "planned local prefill is no fallback" in `deploy/alerts_test.yml`. **Cost.** None.
