# A gateway's client could reach a vLLM instance in Kubernetes

**Found by** a reader of the manifests; it was not run. The instances listen on 0.0.0.0 and accept the key
that the gateway's clients hold. Such a client could set `kv_transfer_params`, which makes an instance
connect to any address.

**Fix.** The vLLM component has a NetworkPolicy that admits only the fleet's pods and Prometheus. A separate key
for the instances would not do, because vLLM checks its key only on some routes.

The policy has an effect only if the cluster's network plugin enforces it, and it has not run on a cluster.

**Test.** `tests/system/test_network_policy.py` evaluates the selectors. All 5 cases fail without the policy.

**Cost.** A Prometheus with another namespace or label has to be entered in the policy.
