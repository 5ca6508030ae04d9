# A gateway sent the requests of a vLLM instance to itself

**Found by** a language model that tested readiness, with real vLLM instances in separate network namespaces.

**Symptom.** An instance with a correct `listen_host` and the `api_address` `0.0.0.0:8000` or `127.0.0.1:8000` was ready.
Requests for it hung, and the gateway logged hundreds of requests for each client request.

**Cause.** Nothing validated `api_address`. The instance probed it on its own machine, where it works. The gateway connected to
it on the gateway's machine, reached its own port 8000, and confirmed the instance.

**Fix.** `create_options` refuses a loopback or wildcard `api_address` unless the advertised host is local too.

**Test.** `tests/connector/test_api_address.py`.

**Cost.** A fleet on one machine that advertises an external address needs such an address in `api_address` too.
Only literal addresses and `localhost` are recognized, because a gateway may resolve any other name differently.
