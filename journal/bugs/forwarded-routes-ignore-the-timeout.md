# Routes without admission ignored the client's timeout

**Found by** a language model that tested the connector.

**Symptoms.** With `X-Request-Timeout-Ms: 20000` and paused API servers, `/invocations` and
`/v1/chat/completions/batch` sent no byte in 130 s. A chat completion got its 503 at 20 s.

**Cause.** A forwarded request never read the header. Its own timer started again while the instance's agent answered,
and the agent is in another process than the API server.

**Fix.** The header ends a response that is late, unless it is a stream that has output. At each expiry, the timer
requests a probe of the API, and the next expiry ends the request if the API does not answer.

A second tester then showed that the comments of `--sse-keep-alive-interval` defeated both timers, because the first fix
took any byte for output. Only lines other than comments count now.

**Tests.** `ForwardedTimeout.*`. On real vLLM with a paused API server, both routes now answer 503 at 19.95 s, and at
120 s without the header. With keep-alive comments and a paused worker, streams end at 9.96 s and 60 s.

**Cost.** A client that sends too short a timeout on these routes now gets an error. A request that has had no output for
60 s also fails if its API server is unresponsive at just that moment.
