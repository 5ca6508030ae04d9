# vllm-router refused every request after the last prefill instance was lost

**Found by** a language model that tested the vLLM integration. Behind the proxy, local prefill worked for 2 to 3
minutes, and then every request got 503. The fault trials last 75 s, which is too short to show it.

**Cause.** The proxy relayed the router's health checks. After three failures the router sent no further request
for that instance, although the proxy could still serve it.

**Fix.** The proxy answers 200 for the address of a prefill instance. It remembers up to 4,096 addresses, because the
gateway forgets a lost instance after 10 s. Answering 200 for every unknown address would have kept lost decode
instances in the router's rotation.

**Tests.** `RouterProxy.ReportsALostPrefillInstanceAsHealthyBecauseItServesItsRequests` and
`LearnsTheAddressOfAnUnregisteredPrefillInstanceFromARequest` failed before the fix.

**Cost.** The router's view no longer shows lost prefill instances; the gateway's metrics do.
