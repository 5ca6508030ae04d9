# A vLLM instance with a wrong secret passed its probes

**Found by** a language model that tested the deployment with vLLM.

**Symptom.** Instances with a wrong secret answered `/health` with 200, so a rollout replaced all of them.

**Cause.** vLLM's `/health` knows nothing of the connector, and the manifests had no other probe.

**Fix.** The engine core serves `/readyz` on `admin_port`, and the manifests' readiness probe asks it. It succeeds if the
instance is registered, does not drain, and answers `/health` at its `api_address`.

**Tests.** `tests/connector/test_readiness.py` and `test_vllm_containers_ask_the_connector_for_readiness`.

**Cost.** One port, and a short-lived thread in the engine core for each probe.

**Rejected.** Blocking start-up until the instance has joined: vLLM gives up after its own timeout, so nodes could no longer
start in any order. A middleware in the API server: that process cannot see the connector's state.
