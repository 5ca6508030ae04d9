# A client's timeout began only when the gateway's thread took the request

**Found by** a language model that reviewed the design.

**Cause.** The deadline was computed after the upload, the parse and the queue of the gateway's thread. So an answer could come after the client's deadline.

**Fix.** `X-Request-Timeout-Ms` counts from the request's first byte. The default timeout does not, or a slow upload would always be refused.

**Test.** `Deadline.CountsFromTheFirstByteOfTheRequest`.
