# A restarted proxy reported lost prefill instances as unhealthy

**Found by** an independent review. After all prefill instances were lost and the gateway restarted, vllm-router
answered 503 until an instance returned.

**Cause.** The proxy learned an address's role from the instance or from a prefill request, and then had neither.

**Fix.** While there are decode instances but no prefill instance, an address of unknown role is healthy. A decode request
for it sets its role. The trackers cannot help, because they do not list API addresses.

**Test.** `RouterProxy.WithoutPrefillInstancesAnUnknownAddressIsHealthyUntilItGetsADecodeRequest` failed before the fix.

**Cost.** If a decode instance was lost before the restart too, its requests get 502 until the router's next health checks.
