# The vLLM gateway ran out of descriptors below its connection limit

**Found by** a language model that tested HTTP clients.

**How it showed.** With a limit of 256 descriptors, 50 of 179 requests failed, and healthy instances were
blamed.

**Cause.** The limit counted one descriptor for a client. Over HTTP/1.1, its request also has connections to two
instances.

**Fix.** The limit counts three, so the excess gets `too_many_connections` before admission.

**Test.** `HttpServer.LeavesDescriptorsForTheConnectionsOfHandlers`.

**Cost.** A third as many connections for the same `RLIMIT_NOFILE`.
