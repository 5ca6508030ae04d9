# One client's malformed request gave other clients a 503

**Found by** a language model that tested the gateway with real vLLM. While one client sent a request that vLLM answers with 500,
13 of 102 valid requests got `no_decode_worker` from a healthy instance.

**Cause.** After an unhandled exception, uvicorn closes the connection a few milliseconds after the response, without
`Connection: close`. The gateway had already given it to the next request, and took the close for a lost instance.

**Fix.** After a status of 400 or more, a connection is idle for 200 ms before its reuse, so that the close is seen. vLLM maps some
unhandled exceptions to 400. We first closed such connections. Another independent tester then exhausted the gateway's ports with
400 invalid requests a second.
Sending again on a new connection could run a request twice.

**Test.** `DelaysTheReuseOfAnHttpConnectionAfterAnError`. **Cost.** One idle connection for each error of the last 200 ms.
