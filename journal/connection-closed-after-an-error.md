# One client's malformed request gave other clients a 503

**Found by** an independent tester of the gateway with real vLLM. While one client sent a request that vLLM answers with 500,
13 of 102 valid requests got `no_decode_worker` from a healthy instance.

**Cause.** After an unhandled exception, uvicorn closes the connection a few milliseconds after the response, without
`Connection: close`. The gateway had already given it to the next request, and took the close for a lost instance.

**Fix.** The HTTP client reuses no connection after a status of 400 or more, because vLLM maps some unhandled exceptions to 400.
Sending again on a new connection could run a request twice.

**Test.** `DoesNotReuseAnHttpConnectionAfterAnError`. **Cost.** One new connection after each error.
